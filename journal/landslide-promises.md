# What is promised of a landslide

## The problem
[Late seals](late-seal.md), [held readings](held-readings.md) and [rounds that follow the load](rounds-follow-the-load.md) met their targets in benchmarks. But the promises still gave a dying source three hours and a backlog six, so `frostline check` would have passed a change that lost all of that.

## The rules
Each is added beside the older rule, which stays as it was.

| target | rule | why it has conditions |
| --- | --- | --- |
| 99% of the readings offered 90 minutes before their source died come home | the same, with refusals counted as lost (`p3_outliving.py`) | A mote that has just booted may miss a round, so those have three hours, as in promise 7. A source that is down or was lately cut off must refuse |
| 99% of the backlog seals within two hours of the roll call | the same (`p7_roll_calls.py`) | Only a page that nearly all survivors have can seal by votes. A list has 256 pages, and takes a quarter of an hour among 300 motes, so the wait is limited to four lists, and to one among 3,000 |
| a landslide at peak traffic loses no row older than 15 minutes, or 5 if urgent | 99% of a surge's readings seal within 15 minutes, and 95% of its urgent ones within 5 (`p7_urgent.py`) | The period shrinks only while the flash has room, and the relays frames |

## Options
- **Owe the two hours only for readings that were held.** That is simpler, but a round that held nothing would then owe nothing. The rule goes by who was up and joined instead.
- **Judge a surge by the rows that a burial loses.** A run has one burial, which tries one instant. The times of the seals try every instant, and a sealed reading comes home by promise 2.
- **Promise 5 minutes for 99% of a surge's urgent readings.** Four basins gave 99.35% to 99.91%, which leaves too little margin. The slowest took 7 minutes, so a burial at the wrong instant still loses an urgent row that is over 5 minutes old.

## What it found
No rule fired on 30 seeds of `frostline torture --aimed --backlog`. The older rule for urgent readings fired on two of four new basins, where [17 alarms came at one instant](urgent-readings.md#what-failed). That is mended.
