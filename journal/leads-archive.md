# Leads on the archive, the upgrade and the opening of visits

These were suspected in 0.4.0, mostly by reading.

| lead | what came of it |
| --- | --- |
| After damage, an undated flight keeps lost pending readings from being fetched again | It repeated: [A51](bugs/a51-what-damage-took.md) |
| An archive that lost its roster keeps verdicts that the other team overtook; a third team's roster passes as explained | Both repeated: [A41](bugs/a41-merge-picks-a-side.md) |
| `--mend` calls an empty file whole; a bad `head` page voids every verdict | Both repeated, and are mended with A51 and A32 |
| A half-made survey, and a site's file that is not synced | It repeated: [T55](bugs/t55-half-made-survey.md) |
| The guard against a replayed opening is too short; a stopped clock earns no replies | Both repeated: [M40](bugs/m40-openings.md) |
| A merge of another team's killed flight with a fast clock costs lasting verdicts | It did not repeat. `tests/drone/test_merged_kills.py` merges every commit of 24 flights, with right, fast and slow clocks. Nor did 45 drawn histories with such merges show it |
| Other harm to a page than blanking it: a lost or stray write, a flipped bit, a copy that is cut off | None gave a wrong value or verdict at any page (`tests/drone/test_each_page_and_kill.py`) |
| A full disk loses that a board has logged with no radio | It repeated: [M49](bugs/m49-blind-on-a-full-disk.md) |
| Clones with one life that different teams have met | It repeated: [M4](bugs/m4-clones-of-two-teams.md) |
| A copy in reach whose original answers first; advice to erase a sound flash after a dismissal | Both are cases of [the flight over several boards](bugs/m4-one-board-a-flight.md), and pass since its mend |
| To merge a found archive after a recovery moves the deadline back for good | It did not repeat in eight histories on a desk: 4 or 52 hours before the recovery, with and without a restart of all, from a backup or from nothing |
| Both copies of a large record may lie on adjacent pages | Not tried. The loss of both now [leaves no verdict](bugs/a72-damage-brought-back-a-verdict.md), and a recovery goes on from it |
| A merge of a damaged archive has readings that its export lacks | By reading only: a merge decodes the shares that the archive still has, and an export does not |
| An upgrade of many hosts | Tried once on one machine: three hosts of 0.4.0 with 24 motes, and their observer, were restarted on this release in turn. `check` found every promise kept |
| The upgrade needs more than 512 KB | True, by reading: two images, their MAC and new settings. A worn block makes it write that file again beside the first. The manual now asks for 2 MB |
| An upgrade over days lets the old release expire pending readings | True, by reading: 0.2.0 and 0.3.0 expire by time, and no later release can change what they do. The upgrade already hands the drone the expired readings that are still on the flash. The manual now says to finish within a window |

## A disk that is rolled back to a snapshot
The contract wants a restored file to be refused or harmless, and the manual only said to delete `provisioned.txt`.
A snapshot restores inodes and change times, so `provision` reads just what it read the first time, when it had to give out the images. No rule on that disk can refuse the one and allow the other.

- An archive on another disk is evidence, and only `--add` heeded it. `provision` now counts every mote that the archive has met as given.
- A second first image of any other mote is as a copy of its folder. It vouches for nothing from before the drone met it. Two boards that run at once are [M4](late-binding.md#what-no-device-can-tell).

The last two tests of `tests/device/test_half_made_survey.py` show both.
