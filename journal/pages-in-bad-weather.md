# Pages in flicker, reboots and overload

## The problem
[Scouts](scouts.md) have since replaced the detours of this page.

[As first built](pages-on-motes.md), a turn of 3,000 motes took 35 minutes in flicker, and while motes rebooted 80% of readings were in time even among 300.
The cause of both is depth. A way from the owner has 50 hops. In flicker 15 of them are out at any moment, and while a tenth of the motes reboot every six minutes hardly any way outlasts a turn.

Runs of 300 to 1,200 motes hid nearly all of this, and each mend that seemed enough there was not at 3,000. All figures are single runs on the board, on the seeds that were tuned on, with the trouble from the 24th minute.
*In time* is of all readings that surviving motes accepted until 60 or 90 minutes before the end, which is stricter than promise 7.

| 3,000 motes, unless fewer are named | in time, % | minutes for 99% |
| --- | --: | --: |
| flicker, rough | 100 | 68 |
| fading, harsh | 99.9 | 56 |
| snow, harsh | 99.7 | 72 |
| a squall, harsh | 99.8 | 43 |
| deaths, 1,500, harsh | 100 | 51 |
| reboots, 800, rough | 100 | 56 |
| fog, 800, rough | 100 | 71 |
| **flicker, harsh** | **57** | |
| **reboots, rough** | **46** | |

The runs last 2.5 to 5 hours, so most of their readings fall within the trouble. Only the last two rows are of the last version.

## Going round a link
| a detour is | 800 motes, harsh flicker: minutes to a page's outcome | at 3,000 |
| --- | --- | --- |
| frames passed on blindly along a fixed way, and asked for again from end to end | 18 to 31, and three of six failed | |
| a helper takes the whole message, and the origin waits for a receipt | 13, for the first | hardly a page sealed. Large branches spent two fifths of their waiting on receipts, and a late one sent a batch twice |
| **a helper keeps it, and the origin goes on** | 8 to 14, at 600 motes | rough ground: 17 to 31 |

So messages may now overtake each other, or be lost after they were taken. Reports and offers are numbered, and a gap is waited for. The one repair is that **a child says everything again:** when an offer is overdue, and when its parent, having heard nothing, calls it to the wave once more.

A helper that may not hand a message back gets stuck. One tried a single faded link 40 times, long after the origin's own link had come back. It now may after its first pause, and a message has seven helpers at most.

## When a relay reports
It cannot wait for every straggler, and each report costs frames at just the motes that have fewest.

| a part goes up | |
| --- | --- |
| every 20 or 30 s | the waits add up over 50 hops: 12 minutes to gather in flicker |
| whenever the largest child reports | the relays' own timers split each such run in two, until every link had one each 15 s. Gathering took 15 minutes, and 500 frames at the trunk |
| **at once if a child's part makes much news, and otherwise by a slow timer** | 7 to 10 minutes on rough ground |

## Knowing the weather
Hasty tries need helpers that are awake, which costs 100 mJ an hour. So it matters who decides.

| | |
| --- | --- |
| each mote, after any detour that it has seen | catching. In fair weather collisions made detours, hasty tries made more, and sampling went from 13 mJ to 76 |
| the owner, by the share of a flood's calls that go unheard | right about flicker, but it takes snow and slow fading for that too. Harsh fading cost 241 mJ and was 90% in time, since pages were cut for helpers that nobody needed |
| **that, and a twentieth of the motes needed a helper in this turn** | 133 mJ, and 99.9% |

Fog needs the opposite of haste, since no other link is better. Lost fragments do not show it (18%, against 9% in flicker), because a train goes only after a call has got through. Each mote's own count of tries overlapped with flicker's.
The mean over all motes of the tries that quick answers took does: 1.7, against 1.35. It counts only if calls also go unheard. Otherwise ground on which every link always loses half was 54% in time, and not 100%.

## Reboots and deaths
A mote keeps the next turn's time in its hint, so a short outage starts no election. It tells its neighbours that it has rebooted, and its parent calls it back. Its own flood then makes its children say everything again.
At first it joined through whoever called first, which was often a rebooted mote of its own branch. It now waits 22 s and takes the nearest to the owner.

At 800 motes the steps gave 25% with the hint and the call alone, 92% with hurried turns and more spare votes, and 100% with the rest and thicker shares.
**At 3,000 most pages still fail.** A boot's first vote needs an echo (rule 6), and no echo outlasts a relay's reboot. So besides the tenth that rebooted, up to 350 motes that did so earlier cannot vote. Promise 7 counts them as silent.

A dead owner cost a whole period, and two in a row were late: 92% in time with one killed each hour among 300 motes. The heirs now start the next turn at the hurried time unless they see this one go on. That gives 99.2%, and 99.2% with the busiest relay killed.

Spare votes cost nothing while each piece is one mote's. So a page spares 413 of 3,000 and not 153, at the same 12 bytes a batch.

## Backlogs and bursts
After a landslide's roll call, 1,000 harsh motes spent their necks on the backlog, and 96.4% of the fresh readings were in time. Old readings now take only half of what the relays can afford beyond the fresh ones. With that and [the mend of the RAM](pages-tuned.md#ram), promise 7 is kept.

After a burst, the next hour's readings queued behind it until they were old (98.3%). While more than k wait, the newest now go first, and promise 7 is kept.

## What is left
**In fog next to nothing seals at 3,000 motes.** Promise 7 owes nothing there. A turn takes over half an hour, and the relays afford 100 readings.

**Harsh flicker at 3,000 motes is late.** Some of its links have no helper, and must be waited for. Turns take 27 minutes or more, and overlap, and a relay near the owner spends up to 900 frames before the page closes.
A flood crosses the same basin in three minutes, since any neighbour will do. Votes could go so too, and readings could. Pieces cannot, as long as each is for one mote.
