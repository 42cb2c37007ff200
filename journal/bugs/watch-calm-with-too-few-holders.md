# `watch` was calm when too few motes were left to hold a seal

**Found by** an independent test of the later mends of the archive, layouts and `watch`.

**How it showed.** Of seven motes with five holders, two died. Nothing sealed for eight hours, and the page said that a healthy mesh seals within 90 minutes.

**Cause.** The silent motes were held against the quorum, but the others not against the holders.

**Fix.** The page names that cause too, by the bound that the motes use.

**Test.** `test_the_page_says_when_too_few_answer_to_hold_a_seal` in `tests/watch/test_archive.py`.

**Cost.** None.
