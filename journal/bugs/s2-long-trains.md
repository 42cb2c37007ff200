# S2: long trains were missed at the line's speed

**Who found it.** An independent test of the radios, with a relay that added only the time of the bytes.

**How it showed.** At 1,000,000 baud, 343 of 346 trains of 17 frames or more were missed, and their readings never sealed.

**The cause.** A train was ordered about 17 ms before it was due, and its order carries its frames at over 1 ms each. The emulator counted every turn as 5 ms, so no bench showed it.

**The fix.** The daemon tells the link layer the speed of its line. A call announces its train later by twice the time of its bytes, and the radio is kept for it from then on.
The reply is announced later too, since the callee's report must cross a line as well. An emulated turn now takes the time of its two messages.

**The tests.** `tests/mote/csl/test_long_trains.py`, and `test_a_turn_takes_the_time_of_its_bytes` in `tests/device/test_coprocessor_protocol.py`.

**What it cost.** About 4 ms of waiting for each full frame of a train, with the radio off. No frame has changed. The simulator's radios are behind no line, so its runs are as they were.
