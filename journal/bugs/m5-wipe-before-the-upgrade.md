# M5: a mote that was wiped just before the upgrade was in no doubt

**Who found it.** An independent test of the mends of M10, M13 and M15, with real daemons.

**How it showed.** Blank flash booted under format 2, and was upgraded before any round. It sealed under a closed roster, and the hour was `complete` without the reading.

**The cause.** That boot saved no loss, and the upgrade looked only for a loss that no visit had dated.

**The fix.** A log of format 2 that has no visit, and does not reach back unharmed to the deployment, is taken for a wipe.

**The test.** The case "only just wiped" in `tests/mote/test_lost_roster.py`.

**What it cost.** A mote that was never visited, and whose log has turned over, is in doubt after the upgrade until the drone meets it.
