# A store for a month

## The problem
Release 0.3.0 keeps everything in one ring, with an index in RAM, and compacts the oldest block. The index caps the window at 185 hours. Compaction needs slack, so a flash
that is nearly full drops the pending readings of others (M19, M21), and it has grown six ways to evict. A month is 720 to 2,000 pages, and a year on a large flash far more.

## Options
| layout | RAM | why it lost, or won |
| --- | --- | --- |
| one ring with compaction, and the index on flash | fixed | Own readings and the mote's state lie among the shares, so each lap copies them. The order of erasure is a rule of compaction, and not of the layout |
| a fixed ring each for shares, readings and state | fixed | The simplest. But a month of shares (152 KB), 200 hours more (42 KB) and a month of pending readings (60 KB) fit only if they can take each other's room |
| chains of blocks, linked on flash | fixed | A lost block cuts its chain, and leaks all behind it |
| chains of blocks, with a table in RAM | 8 KB at 16 MB | It grows with the flash, and a boot reads 4,096 headers |
| **64 segments, whatever the flash's size** | **64 entries** | A segment is a 64th of the flash, and belongs to one *stream*. Nothing is compacted, but for pending readings among sealed ones |

These were weighed on paper. Only the last was built.

## The design
There are four streams, each of which only grows: **pages** (shares, outcomes and the drone's visits), **readings** (the mote's own), **registers** (its state, keys and hint) and the **roster**.
Room is made by erasing a whole segment. Each entry has one *flag* byte that can be set in place later, so a seal costs no second record.

The store remembers no loss. Whoever reads the pages gets a *break* wherever the mote booted, or bytes cannot be read, or a block does not follow the one before.
So a torn write, damage, a lost block, a block that went back, a rollback and a wipe are one case. `lost_until`, `missed_until`, `suspect_until`, `cleared_boot`, the sums of known damage and the witnesses of a round all go.

[docs/design.md](../docs/design.md#what-a-mote-stores) has the rules and the bytes. The rest of this page is why they are so.

## When may a page be erased?
No clock can show that a page has left the window, and the contract wants the window kept whatever any clock said.

| option | why it lost, or won |
| --- | --- |
| the mote's own clock | A fast clock erases sealed readings as soon as thick shares or a backlog have filled the flash. That was M2 |
| the clock, and a tally of readings or the drone's word, as in 0.3.0 | A light load never reaches the tally, and a mote off the route never hears the drone. That was L3. Mending it takes gossip |
| **the clock, and a flash that cannot fill within a window** | Fresh readings earn their bytes, and thick shares and backlogs get only what is to spare. It needs one counter, and one field in a block's header |

What is left: rounds that fail and are repeated take bytes that nobody can refuse in advance. If they use up the spare *and* a mote's clock runs fast, that mote erases within the window.
To stop sealing then would stop it for good on a mote that the drone never meets. A round that is never repeated, [as planned](page-round.md), removes this.

The longest window at first left nothing to spare, and a backlog of four hours then never sealed, which is S9 again. It now leaves a tenth: 924 hours at k = 800, of the 1,017 that fit, and 179 at k = 3,200.
A backlog that is larger than the spare still waits, since today's round stores it a second time.

## The verdict
| option | why it lost, or won |
| --- | --- |
| witnesses counted in each round, as in 0.3.0 | It needs five timestamps on each mote, and a vote that is saved twice. It works for no other round |
| a quorum whose last runs all began before a time t | It holds for any round, but motes that restart in turn void everything up to the next flight |
| **a chain of pages, with a quorum of runs over each stretch** | The mote keeps one bit a boot. It needs rounds in order, which today's are, and the planned round [gives by its prompt votes](page-round.md#the-verdict) |

A page's serial cannot give the order, since it comes back from the past with a rollback. Nor can any one sorting of all pages: two that no mote has both of may be sorted wrongly, and a stretch then hides between them. So only a chain is used.

**A wrong guess.** The frontier was at first the chain's last page. But a mote's last run covers a stretch only for what has sealed *by now*: the mote may still be in an earlier round, and vote there after the flight.
The next flight would then skip that page. Spin found this too. A frontier now rests on votes alone.

**Another.** A twin's disowning was a record among the pages, so damage to that one record brought the earlier runs back. It is now a register.

`tests/store/test_runs.py` plays 200 random histories on real streams, in four groups. Five broken rules were planted, one at a time:

| broken rule | groups of histories that caught it | stories that caught it |
| --- | --: | --: |
| a boot ends no run | 4 | 2 |
| damage ends no run | 4 | 0 |
| a mote that lacks a sealed page is cleared | 4 | 1 |
| a quorum less one will do | 1 | 2 |
| a frontier counts last runs | 0 | 1 |

## Faults of the first version
- Flipped bits in the blank end of the newest block made every write there fail. The place is now checked first, and such a block is closed.
- A power cut while the last free segment was in use left none free. Pending readings could then not be moved, and expired while sealed ones stayed. The cut at every write of a full flash found it.
- A seal whose flag was set, but whose sync failed, was never told to the sensor. Seed 107 of `torture --aimed --wear` found it, on this store.
- One lost block of a young flash held the only copy of the clock's setting (`--aimed --seeds 33`). A new setting, key or disowning is now copied into a second block at once.
- A flipped bit in the blank end of a block ended a run when the log reached it, hours after the damage, so the mote stayed `behind` too long (`--aimed --seeds 62`). The next block's link shows that no entry was there.

## Measured
Simulated on the ideal radio, with ten neighbours and 10% loss, at c59f0451. The window is 720 hours, and the flights are at hours 1, 720 and 760. `frostline check` found no breach in either month, but did not judge the archive.
A month of 3,000 motes was not run: an hour of it takes 48 s of a core in plain Python on a busy machine. These have 300 motes at k = 80, whose shares take 217 bytes an hour by the plan, against 211 at full size.

| up to hour 720 | a fifth die, evenly | 40% are lost on day 10, a quarter of the basin among them, and 8% more later |
| --- | --: | --: |
| offered | 57,600 | 57,600 |
| refused by a living mote | 0 | 0 |
| sealed, all within 90 minutes | 57,563 | 19,189 |
| of those, lost to any of three random quorums | 0 | 0 |
| came home from all survivors | 57,568 (99.9%) | 57,419 (99.7%) |
| a plain logger would have kept | 51,529 (89.5%) | 45,996 (79.9%) |
| accepted three hours before their source died, and came home | 5,991 of 5,991 | 11,314 of 11,446 |
| fullest flash, bytes | 208,896 | 249,856 |

The 132 that were lost are of two motes that the landslide had left in groups of four and of two. In the 40 hours after the roll call about 17,000 of the backlog sealed, and 21,406 readings were still pending.

A survey of 12 motes that is flown after six months brings home all 8,760 readings (`test_a_flight_after_six_months`), where 0.3.0 brought home 593 of 8,762.
The store takes about 10,000 bytecodes for an hour's page, reading and state. With its 256 KB of flash in the same heap, it runs in 370 KB under MicroPython.

## What the upgrade will need
A flash of 0.3.0 is nearly full of whole codewords, whose blocks are of the same size. They can stay in place as a fifth stream that is only read, and goes first once it has left the window. They are no votes in any run.

## Faults that showed once it was the default
- The longest window was 2% to 4% shorter than 0.3.0's in 15 of 80 small surveys, so their scenarios were refused. It now leaves a twentieth to spare, and not a tenth: 968 hours at k = 800.
- Nothing read the flash between flights, so damage to a running mote started no refill (8 of 120 torture seeds). A mote now counts the records of its last 50 hours once an hour.
- A wiped mote gave up after three neighbours that had been wiped too. With 30% of 64 motes wiped, 1 seed of 24 left five motes without seven pages. A neighbour whose list fits one frame no longer counts, and all 24 refill what they lost.
- A share with a break in its middle passed for held, and one that was put right by a bit for sound, so neither was refilled (`--settings --seeds 228`).
- The chain fell in two when two of the three motes that are read whole had missed neighbouring rounds, since only adjacent pages counted as a witness of order. The older half then won, and four hours lost their verdicts.
  A step with one witness is now looked up in the other logs, and only the last two frontiers weigh more.
- A stamp was disbelieved only if it lay after its flight's landing. So a clock that led by less than the flight shortened its source's silence. To bound it by the source's own visit mended that, but called sound sources silent after sorties, and left a slow clock to end an outage early.
  Now the record keeps each lead that a visit finds, and a proof shrinks by it. A jump that no visit has seen still moves its source's silences, as it does the stamps.
- `--aimed --wear --seeds 29` failed the check of times, by 111 s. A flash took no writes from before the drone set its clock until its mote restarted. The drone's archive knows that the setting was in RAM, and corrects such times or marks them (`tests/device/test_lost_setting.py`).
  A decode of one flight's answers cannot, and no mend can make it. The mote boots with the same flash and clock as if the drone had never come, so it signs the same readings, and a quorum gives the same answers. To refuse readings after every boot until a visit would break promise 7.
  That is the flash of a rollback, which promise 4 excuses. So the checker was wrong, and now takes it for one, but only if every write failed from the setting to the boot. The seed is as it was.

## A backlog after weeks
The first whole months, at 300 motes, had a landslide on day 10 and a roll call on day 30. Forty hours after that, 74% of hourly readings were still refused.

- **A trap.** A source counted its own pending readings against the room to spare. So the fullest sources never sent their backlog, and had no room for a fresh reading, which alone earns room. Now they count only where pages and readings together leave under an eighth of the flash. Never to count them let an upload take the room of 4% of the usual readings, and with a sixteenth it was 2%.
- **If nothing is to spare,** that would still be a trap. But a refusal shows as well as a reading that time has passed, since at most k an hour are offered. So each earns the room of one old reading, which frees a place on its source for good.
- **The order.** A backlog went oldest first, though the newest has the nearest deadline.

**A wrong guess:** to erase the unsealed pages once the drone has fetched them, and give their room to the backlog. A backlog's new pages lie among fresh ones, and stay for a window from their seal. By then the unsealed ones would have gone anyway, so the flash is as short as before.
Only to seal the old pages where they lie would mend that. It needs late votes on flash, receipts that outlast a boot, and a verdict that allows for both, and is not built (S10).

Letting pending readings take whatever room is free would refuse fewer. But the flash could then fill within a window, which is when a fast clock erases sealed shares (M15), so the limit stays.

With these changes and a period of 27 minutes, measured only together, the landslide's month keeps every promise. Its yield rose from 62.5% to 78.3%, where plain loggers of any size give 77.0%. With a fifth dead on day 1 it rose from 50.0% to 74.3%, against their 98.7%.
Nearly all the rest is refused at the one source that gives a third of the readings, whose flash holds 19 hours of them. The mesh has room for them as unsealed shares. But promise 3 lets no source give up a pending reading within its window.

## Batches of one reading
Nine motes with a quorum of 3 and k = 28 were refused the 58 hours that 0.3.0 gave them. The sum allowed half a batch of padding for each page, and an hour now has over two pages.
But a batch of b readings lacks (b − 1) / 2 on average, and there b is 1. With that, nothing changes at k = 800.

Each of these was then played at its new longest window for a quarter longer, at the full k, with flights only at the ends. All readings sealed in time, and `check` was clean.

| motes, k, quorum | longest window: 0.3.0, before, now | bytes an hour: allowed, stored |
| --- | --: | --: |
| 9, 28, 3 | 58, 57, 59 | 3,326, 3,004 |
| 12, 12, 6 | 131, 127, 139 | 1,447, 1,278 |
| 6, 6, 3 | 185, 231, 271 | 748, 632 |
| 4, 4, 2 | 185, 332, 422 | 482, 428 |
| 3, 3, 1 | 185, 403, 545 | 374, 321 |
| 12, 2, 6 | 185, 515, 767 | 266, 215 |

**That padding was also slack.** Without it a mote took a longer upload, and when uploads filled all six motes, 96.6% of the later readings sealed, where the test asks for 98%. So it stays for every window that it fits, and only a longer one gives it up.
