# M13: three budgets could be passed

**Who found it.** Independent tests of the radios and of this journal's suspicions, and a second reading of the tests that count RAM.

| how it showed | the cause | the fix |
| --- | --- | --- |
| 2,269 frames in an hour | A mote whose flash took no writes went on sending, and counted in RAM. A boot forgot that | A frame goes only if the flash has counted it. Until that works again the budget counts as spent |
| 233 to 678 s of radio in an hour, under forged requests | Nothing rationed or counted what a co-processor spent on the drone's frames | It has a [credit](../../docs/porting.md#the-drone), which the host pays for in frames unless the real drone is asking |
| Up to 4,248 bytes over the room of open codewords, in calm runs at k = 800 | The room for a train left out the spare rows that are kept for peers | Spare rows give way to the train |

**The tests.** `test_a_mote_sends_no_frame_that_a_boot_would_forget` in `tests/mote/test_budgets.py`; `tests/device/test_credit.py` and the last of `tests/device/test_coprocessor_protocol.py`; `tests/mote/csl/test_long_trains.py`.

**What it cost.**

- A mote whose flash takes no writes no longer relays. To the mesh it is dead until at most two minutes after its flash works. To let it relay, every boot would have to assume that it had.
- It still answers the drone, or its data could not be had. Those unproven answers are at most 20 an hour, and a boot forgets them.
- A mote that listens while the drone visits dozens of neighbours pays for that, and one that cannot may need a call of its own. Forged frames can take up to 875 frames of an hour's budget, and make it miss some of the real drone's calls.
- The co-processor's protocol is version 2.
- A spare row that has given way cannot serve a lost child's orphans.
