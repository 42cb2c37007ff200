# Tests that were replaced with the exemption in promise 6

| test | change | why |
| --- | --- | --- |
| `known/test_frame_budget`, which was expected to fail (M46) | It is now `mote/test_uncounted_answers`. Its first case has the same history, and three more call faster, reboot sooner and stay up longer. Each boot must answer at least one call and at most 20, and send no other frame | Promise 6 now exempts a mote's first 20 answers to calls after a boot on a flash that takes no writes. The old test counted them |
