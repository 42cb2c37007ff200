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

## The verdict
A mote's pages are a series of *runs*, from one break to the next. Within a run it has lost nothing that it voted for. Its last run reaches to the present visit. A visit leaves the drone's time in the run.

**Rule 1, for any round.** If a quorum's last runs all began before true time t, and those motes were on every roster that could seal after t, then they hold every page that has a reading accepted after t and that has sealed.

**Rule 2, for rounds in order.** Today a mote is in one round at a time, never returns to one, and votes only on an assignment that was made after its own report. So if any mote has voted for A and then for B,
A was assigned before B. And a mote that votes for A, B and X, where X was assigned between the two, votes for X between the two.

1. Take any *chain* of pages, each of which some mote has voted for before the next, with no damage between. Any chain is sound. The drone takes the one with the most votes.
2. A *stretch* is the time from one assignment of the chain to the next, with the latter. The first has no start, and the last ends now.
3. A run *reaches* a stretch if it has a vote for its end or a later page of the chain, or is the mote's last. It then covers the stretch *since* time 0 if it also has a vote for its start or an earlier page, and otherwise since the first visit in that run.
   That is put off to the time from which the mote was on every roster that could still seal.
4. A stretch's *horizon* is the time since which a quorum covers it. It is no later than the first visit that any mote had after its vote for the stretch's end.
5. The flight's horizon is the latest of those. No sealed page that was assigned after it can be missing from the answers, so the hours that begin after it are `complete` as of the take-off.
6. The archive keeps the chain's last page and the horizon. The next flight need only judge the stretches after that page, whichever quorum it meets.

A mote is `current` if, for each stretch of the window that its own runs do not cover, the flight's quorum does, and the mote holds every page of it that may have sealed.
