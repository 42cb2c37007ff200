# One block that could not be read hid a whole mote

**Who found it.** An independent test of the core, with reads of one blank block failing.

**How it showed.** The mote accepted readings, but was `silent` to every flight. After a restart its daemon would not boot. Three readings on sound blocks reached neither of two flights.

**The cause.** The scrub that opens each visit read all 64 blocks, and one error ended the visit. A boot reads them all too.

**The fix.** The scrub notes the blocks that it cannot read, and goes on. The visit leaves out what is in them, and reports their rounds as lost. Nothing of that is written down, so the mote is `current` again once they can be read.

At its start the daemon reads such a block as zeros. If the log is whole without it, the mote runs as usual. If not, it boots as a damaged mote, and gives the drone the rest, but writes nothing:
a log that went on would drop that block, and a passing error would then cost accepted readings. It calls no fate `unknown` meanwhile, and starts anew once the block can be read.
If it never can, `sensor status` gives the `dd` command that copies the rest.

**The tests.** `tests/device/test_bad_blocks.py`, and `test_a_mote_gives_the_rest_while_a_block_cannot_be_read_and_loses_nothing_by_it` in `tests/mote/test_losing_blocks.py`.

**What it cost.** Eight bytes of RAM. The ring does not step over a bad block. If an erase does not cure it, the flash counts as failing from when the log reaches it: the mote gives what it has, and takes no more.
