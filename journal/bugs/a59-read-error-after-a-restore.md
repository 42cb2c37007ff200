# A59: one read error after a restore hid readings for good

**Found by** an independent test of the core.

**How it showed.** A mote kept 30 pending readings that no flight asked for.

**Cause.** A mote ignores the drone's notice after a failure, and so kept that of the lost archive. The drone took it for its own.

**A first mend.** After a report with new flash errors, the next visit listed all the mote's readings. That was a guess at what the mote had done, and a later independent test broke it twice.
A block that is set aside gives no new error at the second visit. A sector that reads back wrong gives none at all, and the notice then passed seven pending readings with no restore.

**Mend.** The mote says whether it doubts the notice, and the guess is gone. It doubts it from each boot and from each listing of all its readings, until it takes one after a visit with no failure and no damage among them.
The marks on the listed entries could not serve, since an erased segment leaves the same as damage. A notice after damage still moves the position, or one lasting scratch would spoil the order of erasure for good.

A third test found that a listing which began in mid-block checked no link, and so missed a blank rest of that block. It now reads from the block's start.

A fourth found that a dismissed board passed for emptied after such a visit, so it left, or no flight waited for it. It now declines that word by the same rule, and the drone heeds the reply.
That mend brought a fault: a board with lasting damage never left, and each meeting with it put its original `behind` anew. Damage that a second sortie finds now lets it go, so the original waits one flight longer, and a misread in both costs those readings.
To renew no doubt of a board that only stays was tried first, and was not enough, since each meeting also changes the flash that the id was last met with. A board whose flash keeps giving errors stays until it is switched off, as it always has.

**Tests.** `test_a_read_error_after_a_restore…`, in `tests/drone/test_two_teams.py`. `test_a_passing_misread…` and the drawn histories after it, in `tests/drone/test_own_readings.py`.

**Cost.** A mote lists the short ids of all its readings at its first visit after a boot, and from one that met damage among them until that is erased.

[The page of its kind](a51-what-damage-took.md) has the costs.
