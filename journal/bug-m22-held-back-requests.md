# M22: a testbed's request is valid for half an hour (open)

**Who found it.** [A hunt for replays](replayed-visits.md).

**How it showed.** Sixteen jammed tries, played 29 minutes later, drew 944 uncounted frames.

**The cause.** A testbed's time runs hundreds of times too fast, so its drone makes each request valid for half an hour, which is five real seconds at 360 times. It does so at any pace.

**The fix.** None. A drone in a testbed does not know the pace at which its motes' time runs, and in a live mesh its own time stands still for the whole flight.

**The test.** `test_a_testbeds_request_is_not_answered_long_after_the_drone_has_left` in `tests/mote/test_replays.py`, which is expected to fail.

**What it cost.** Nothing. No real survey is affected, and a testbed has no air on which a stranger could jam.
