# A testbed's request was valid for half an hour

**Who found it.** [A hunt for replays](../replayed-visits.md).

**How it showed.** Sixteen jammed tries, played 29 minutes later, drew 944 uncounted frames.

**The cause.** Every testbed's drone allowed for time that runs 360 times too fast. But only the one on many hosts lets time run during a flight.

**The fix.** A request is valid for five seconds everywhere, and that one multiplies them by its own pace.

**The test.** `test_a_testbeds_request_is_not_answered_long_after_the_drone_has_left` in `tests/mote/test_replays.py`.

**What it cost.** On many hosts, a request that takes over five real seconds to arrive is sent again.
