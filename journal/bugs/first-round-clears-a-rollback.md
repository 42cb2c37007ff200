# Copies of first images cleared another mote's rollback

**Who found it.** [The model](../../model/README.md), once it had the drone's rule for lives and let the same search both copy first images and roll motes back.

**How it showed.** Six motes were met straight after deploying, and four of them sealed a reading. Three of those were then given copies of their first images, and the fourth was rolled back to before its first vote.
A flight met that fourth and the two that had never voted. It called the reading's hour `complete` without it.

**The cause.** The copies and the two others were most of the roster, and proved that their round was the survey's first. [The mend of M9](m9-first-images.md) keeps the drone from believing the copies themselves.
But the proof also cleared the boot of the mote that was rolled back, whose life the drone knew.

**The fix.** On a real device, a round that names no `previous` clears no boot but that of a first image (`Freshness.note_vote`).

**The test.** `tests/device/test_first_images.py::test_copies_that_pass_for_a_new_survey_clear_no_other_motes_rollback`, and the searches `copies-and-losses` and `mutant-first-round-clears-any-boot`.

**What it cost.** A device that restarts between the drone's first visit and the survey's first round is `behind` until a window after the next visit. No frame or record has changed.
