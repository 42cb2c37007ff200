# A restart kept readings from a mesh that had grown again

**Who found it.** An independent test of [an earlier fix](each-boot-spread-all-pending-readings-again.md), with real daemons.

**How it showed.** Nothing had sealed for 36 hours at k = 28, so the flash had little room. Two of seven motes were cut off for nine hours, and one of them restarted. They rejoined the others for nine hours, and died.
Of the 36 readings that the restarted one took while cut off, 23 never came home. Before that fix all did.

**The cause.** A reading goes again, whatever the room, when a round has twice the motes of the one that carried it. A boot forgets the sizes of rounds. That did no harm while every boot sent all again, but those that it now put off waited for room alone.

**The fix.** The first [shared](a-lone-first-round-sent-all-again.md) round after the boot stands for those before it (`mote/spreading.py`). So a restart in a steady mesh sends no more than it did, and after one in a partition the mote sends all that it put off when that heals.

On daemons all 36 now came home.

**The test.** `test_what_two_motes_took_while_cut_off_…` in `tests/store/test_spreading.py`.

**What is left.** If the mote restarts just as the partition heals, its first round is already large, and it holds the readings back as before ([M21](m21-holders-are-replaced.md)). The test's second case shows that, and is expected to fail.
Only the sizes of rounds on flash would tell it from a restart in a steady mesh, and that takes a new format.
On a desk that lasted about an hour: a restart 0.2 hours before the healing, or 0.3 or 0.7 after it, lost 28 to 32 readings when both motes then died. A restart in a partition that healed briefly and then for good lost 33 of the other mote's, for a reason that was not traced.
Both are worse than when every boot sent all again. The earlier fix stays, since its bug took only restarts and one dead mote, where these take a partition and the death of all its motes too.

**What it cost.** A timestamp of RAM, and one more copy of a mote's pending readings for each restart in a partition. On a desk, six motes took 720 readings in a stall of 40 hours. With one of them cut off and restarted every three hours,
they sent 1,978 where they had sent 1,614. With one restarted each hour, or all every six hours, they sent no more. A dead mote's 30 came home in each of these runs.
