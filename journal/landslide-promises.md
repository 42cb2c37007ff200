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

## The targets on new basins
`benchmarks.months FOLDER aimed` is `troubled` with the landslide moved into a round, whose leader and trunk relay it also buries. No basin here was tuned on, but for seed 905.

| run | commit | result | `frostline check` |
| --- | --- | --- | --- |
| `event-leader:25`, seeds 701 to 704 | d0c61e0b | the oldest row lost was 0.2 to 4.0 minutes old | passed |
| the same, 801 to 803 | b08f22b6 | 0.3 to 2.2 | passed |
| `event-urgent-leader:25`, 801 to 803 | b08f22b6 | 0.2 to 2.5 | passed |
| `urgent:25` and `marker:25:600`, 801 | b08f22b6 | a lone alarm sealed in 1.7 minutes at most. Beside a sensor that marks everything, 99% of all sealed in 4 | passed |
| `aimed`, 300 motes, 19 days, 701 | d0c61e0b | 99.72% came home, and 99.81% of those offered 90 minutes before a death. All 29,396 of the backlog sealed within 1.6 hours. 0.2% were refused | passed |
| `aimed`, 9.5 days, 802 | b08f22b6 | 98.58%, 99.84%, and all 14,109 within 0.7 hours | stopped before its end |
| 3,000 motes, harsh `landslide`, 905, cut to 10 hours | just before d3c99142, with its change | all 2,384 of the backlog sealed within two hours of the roll call | **promise 7 breached:** 97.9% in time |

In the last run 52 of the 64 late readings were of the first hour, before the landslide, and 12 were of hour 8. The cause was not traced.
The same season was played once more at cfbff8a5, after the mends for bad weather. It kept promise 7, and was not decoded.
The 19 days took six lists, and two hours allow about seven. So that promise has little margin at its longest wait.
