# A103: `fly` said that nothing seals, and exited 0

**Who found it.** An independent recorded history of real daemons.

**How it showed.** A flight met a quorum, but none of the sources. It printed `NOTHING IS SEALING`, exited 0, and `status` was green.

**The cause.** The message in the air came from the motes' logs and was not kept. The exit code and `status` went by the sources' own counts. The exit code also ignored several warnings that say `FLY AGAIN`.

**The fix.** The flight stores the motes whose last rounds sealed nothing (`Deadline.stalled`), also across sorties. The message, the exit code and every status read that. One page that has waited three hours counts too, and pages from before the last roll call do not. Any `FLY AGAIN` now exits 1.

**What it cost.** A script that runs `fly` sees 1 more often, as after a roll call that fell short.

**The test.** `tests/drone/test_what_a_flight_saw.py`.
