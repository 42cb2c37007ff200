# M4, K13 and K30: twins in one mesh were counted, and a sound mote could be taken for one

**Who found it.** The model showed both limits. An independent test of the suspected faults then showed the first on real daemons.

**How it showed.** Two boards ran as one mote until a round had named them. The mesh then ceased to hear one of them, though the two still heard each other.
A reading sealed on the other's vote, and a quorum with the unheard board called its hour `complete` without it.

**The cause.** A name in a page was weak evidence, so a mote had to be named in two turns running, and what one turn had found was forgotten.
It was weak mostly because a relay's `life` had seven bits. Once in 128 reboots both of its lives took one report, and doubled a sound mote (K30). And a board dropped all that it heard under its own id.

**The fix** makes the evidence sure, and then acts on the first.

| what could double a lone device | what rules that out |
| --- | --- |
| two lives of its relay that are alike | a `life` has 35 bits |
| its own reboot within the wave | it joined over an hour after its boot, and an echo shows that the page was then still open. No page stays open for over 15 minutes |
| joining again a wave that it had dropped | that hour begins anew whenever it joins a wave of no higher rank than the last |

- One page that names a mote disowns it. The owner names what any of its waves found, and its outcome names twins that came after the closing. Of more than three ids it draws three, where it named one, or none of over four.
- A disowned board marks its id `DOUBLED` in every wave. So its twin is not counted, and is named, even if it has missed the news or has just restarted.
- A board that hears an authentic frame under its own id sends a nonce. An answer with that nonce and another proves a twin, with no clock (`mote/twins.py`).
- If the flash fails just then, the mote tries again at each heartbeat.

**The tests.** `tests/mote/test_twins_told_apart.py`. On real daemons the history above now seals nothing, and both boards say why.

**An option that lost.** A mote that was named once could be in doubt until a later turn had heard it alone. But twins that take turns would clear each other, and a sound mote that was then cut off would be `behind` for good.

**What it costs.** Four bytes in each wave and report. Boards that hear each other are disowned within minutes and not after two hours, and each must then be erased.
A mote whose clock, or whose owner's, is out by a factor of over four might be named for its own reboot. It would be `behind`, and no answer would be wrong.

**What is left** of M4 is boards that nothing has told apart: no wave brought both to its owner, or both had just restarted, or neither heard the page's end.
That includes the one wave in which a relay's reboot loses their words, if they part before the next. Sleeping radios hear only frames that are meant for them, so there only the round and the drone find twins.
