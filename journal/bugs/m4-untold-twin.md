# A twin that was never sure stayed `current`, while seals counted the other

**Who found it.** An independent test of [the mend that keeps sound motes from being taken for twins](m4-sound-mote-taken-for-a-twin.md).

**How it showed.** Two boards under one id asked one parent. The one with the weaker link was always refused, was never sure of the twin, and stayed `current`. Cut off with two others, it made an hour `complete` without a reading that had sealed on its twin.

**Cause.** A refusal has no nonce, so it is never live evidence. The other twin was sure, and `behind`, but its vote still counted.

**Mend.** A mote that is sure it is a twin only relays, as one of another stripe does. Every later seal then allows for that id to be empty, or counts the device that is not sure.

**Cost.** Such a mote stores nothing until its flash is erased. In three runs of four the other twin was still `current` and named by no flight, but the reading no longer sealed. Seals from before it was sure are part of [what stays open of M4](m4-twins.md).

**Test.** `tests/mote/test_twins.py::test_no_seal_counts_a_twin_that_has_been_told`.

**The second mend.** The refusal now echoes the nonce, so it is live evidence, on a radio that sleeps too. A mote that has live evidence once takes all so far as lost and is named, and the second time it is sure.
The twin that was accepted no longer votes in the round that tells it. That costs up to five bytes in such a refusal.
The tests are `test_a_parent_tells_the_twin_that_it_refuses` and `test_a_twin_that_is_refused_is_behind_at_once_and_sure_the_second_time`.

**Since 0.3.0.** A parent refuses neither twin. It takes both as children, and their id counts for nothing. The test is `test_twins_count_for_nothing_and_give_up_their_id`, in `tests/mote/pages/test_page_links.py`.
