# A `LiveMesh` answered for the mesh that had been in its folder

**Found by** an independent test of the clients.

**How it showed.** After `down`, `rm -r` and `up`, an old object counted the old mesh's seals, and denied a reading that the new one had accepted.

**Cause.** It kept its place in the log, and reset that only when it deployed a mesh itself.

**Fix.** It starts afresh whenever the survey's file is another.

**Tests.** `test_a_client_answers_for_the_mesh_that_is_now_in_its_folder`.

**Cost.** One small file is read for each question.
