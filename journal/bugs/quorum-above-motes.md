# A mesh smaller than its quorum sealed what it could not decode

**Who found it.** An independent test of the core, on a live mesh.

**How it showed.** 100 motes with k = 100 have a default quorum of 115. `frostline up` took that without a word, and 20 readings sealed. Their source was destroyed, the drone heard
the other 99, and none of the 20 decoded. `survey new` and `plan` fit or refuse such settings, so only scenarios were exposed.

**Cause.** A seal asks that the members without a codeword and the largest blind set be fewer than a quorum. With a roster smaller than a quorum that is always so. The root then
chose so few rows that the whole basin had less than full rank. The check of settings passed it, in the belief that such a basin cannot seal.

**Mend.** A root whose roster is smaller than a quorum seals nothing (`Root._has_enough_members`), as docs/settings.md already said. The commands say so at the start.
The scenario is not refused, so that runs and meshes which exist can still be read.

**Cost.** Such a mesh's readings stay pending.

**Test.** `tests/mote/test_settings.py::test_fewer_motes_than_a_quorum_seal_nothing_and_are_told_so`.
