# A vote had two meanings under format 5

**Who found it.** An independent test of the mends of spreading, with real daemons of two commits in one mesh.

**How it showed.** While nothing sealed, a mesh that mixed commit 83f4131c with later ones sent each reading 1.3 to 2.1 times. In two runs of five that crowded out a dead mote's pending readings: 20 of 43 came home, and 28 of 36. No unmixed mesh did so.

**The cause.** A round that cannot seal had begun to count its holders in a field that older motes leave at 0. So the same motes seemed a small round and a grown one in turn. The layout had not changed, and so the number had stayed.

**The fix.** The format is 6, for frames, visits, flash and the archive. Motes of 5 and 6 ignore each other, and the drone names them.

**The tests.** In `tests/formats/test_versions.py`: `test_a_frame_of_a_former_format_is_not_authentic`, and the cases for 5.

**What it cost.** Going on from 83f4131c is [an upgrade](../../docs/formats.md#versions) like any other. No release had format 5.
