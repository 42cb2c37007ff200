# A47: sorties set no clock, and one mote undated them

**Found by** an independent test of the drone, on real daemons.

**How it showed.** Three sorties without `--trust-clock` never set a clock, and all hours between the first two flights were a gap. One mote with a wrong clock, met by two sorties, cost the flight its date and its roll call.

**Cause.** Each sortie waited for half of all the survey's motes to agree. And whether two sorties had one clock was put to the motes that both had met, however few.

**Mend.** A sortie trusts its clock once most of its share of the motes agree, at least two, and most of those met so far. Two sorties that their motes uphold have one clock.

**Wrong guess.** To carry the votes on from sortie to sortie. The computer may have been off in between, and the first sortie would still set nothing.

**Tests.** Two of `tests/device/test_wrong_clocks.py` have `sorties` in their names.

**Cost.** A sortie that meets far more than its share may trust its clock before most of those have spoken. It then counts as unproved, like a confirmed one.
