# Held readings, late seals and the office, checked from outside

Held readings, late seals, urgent readings and gateways were added within an hour. This check was made by someone who wrote none of them.
It lists [their promises](../checks/promises.md#h-held-readings-and-late-seals) from the contract and the user documents, records what the clients of real daemons send and get back under faults, and judges that record.
`make history-landslides` plays three such histories.

**No reading that a promise covers was lost, no value was wrong, and no hour was falsely `complete`.** Five smaller things were found, and are listed below.

## What was played
There were 12 histories with 42,767 readings. Of those, 16,895 were held, 15,859 of these then sealed, 2,603 were erased while pending, and 2,229 were urgent. No reading was refused.
The motes met 119 faults, 12 of them landslides, and the office's side had 27 outages. There were 92 flights, 68 probes of a bare quorum or of three fifths of the survivors, and 20,523 messages to a subscriber.

| commit | motes, quorum, k | radio | what happened | readings | breaches |
| --- | --- | --- | --- | --: | --- |
| 88321903 | 15, 10, 30 | UDP | splits, blackouts, wipes, rollbacks | 1,225 | |
| 88321903 | 24, 10, 300 | UDP | 10 buried for 15 hours, a full source, a roll call | 8,884 | 2, 3 |
| 88321903 | 15, 10, 40 | UDP | two gateways, and outages of every part | 1,282 | 1 |
| 0ee540d6 | 10, 4, 150 | co-processors | 4 buried for 16 hours | 3,149 | 5 |
| c7c14099 | 24, 10, 200 | UDP | a partition and a blackout, two gateways | 7,466 | 1 |
| 9d6e9cf3 | 8, 4, 60 | co-processors | the busiest sensor marks everything | 1,206 | |
| 9d6e9cf3 | 15, 10, 100 | UDP | the same, with a limited uplink | 2,337 | |
| df533559 | 10, 4, 190 | co-processors | 4 buried for 15 hours, a full source | 5,037 | |
| 9e5d2380 | 10, 4, 40 | channels | a blackout, then a landslide | 1,109 | 4, 5 |
| 6c559803 | 24, 10, 40 | UDP | three partitions, and flights over bare quorums | 1,971 | 3, 4 |
| 55bb5ff1 | 24, 10, 300 | UDP | 10 buried for 15 hours, a full source, two gateways, nine outages | 8,318 | 2, 3, 4 |
| 5a6d0376 | 10, 4, 40 | channels | a landslide, while a sensor marks everything | 783 | 5 |

Each of the 33 new cases has a mutation, and `tests/checks/test_history_of_a_landslide.py` shows that each is caught. Of those, 27 were also caught in real records. The other six were tried on records that did not owe them.

## What was found
1. **A false alarm after each long outage.** If all uplinks were down, or the office's disk was full, for over 90 minutes, the first upload raised `cut_off` for every mote. It is mended, and two such outages at 55bb5ff1 raised none.
2. **A held reading that was erased can stay `pending` for good.** Ordinary reboots and wipes left its page too few voters, and nobody can store it again. That befell 584 readings in one history, and 171 in another. All came home by the flight. The windows were so short that promise 7 excused it, but a longer one would not. It is [known issue](../docs/known-issues.md#seals-are-late) S30.
3. **A mote that was `current` turns `behind` after a late seal, with no new fault of its own.** It happened three times. Each mote had rebooted earlier, and a flight had since called it `current`. One had a nearly empty flash. This errs on the safe side, but costs a member of the quorum. It is open, and its cause was not traced.
4. **`nothing seals` can come late.** Four statuses lacked it although a reading had waited for three hours. Each mote had been paused, killed or rolled back in that time. In the two cases that were followed up, a status six minutes later had it. It is open.
5. **On emulated co-processors, a sound mote can be called `SILENT`.** The emulator fell up to 4.7 hours behind the host's clock and then caught up, while a daemon takes its uptime from the host. So its boot was dated wrongly. A real board has no such clock, and the rules were left strict.

One more thing broke no rule. In the hour after a landslide struck in mid-round, rounds overlapped, and 11 of 14 survivors spent their 1,500 frames. Both gateways then missed rounds, 30 readings reached the office late, and it raised `cut_off` for 10 living motes.
That bench ran 300 times too fast on a busy machine, so it may be known issue S11. No budget ran out in the two like landslides at 240 times.

## Wrong guesses
- Fifteen motes with a quorum of 10 cannot show a held reading. Seals stop only when about a quorum is silent, and a quorum must then be left to vote. So the coded bench has 24 motes.
- A vote cannot be seen from outside, so a mote that had no fault is taken for a voter. That blamed the vault for 143 readings from the far side of a partition, whose voters were on that side.
- A gateway's disk cannot be filled while its uplink works, since its file has free pages. That outage now cuts the uplink too.
- [Six older rules changed](replaced-tests/recorded-landslides.md), each for something that the documents allow.

## Not tried
- More than 24 motes, more than one hop, and a window of days. No source was ever so full that it had to refuse.
- A real loss of power, or a disk that is really full. A kill leaves the page cache, and a preloaded library stands in for the full disk. No gateway's backlog was shown to outgrow its file, so its warning was never owed.
- Gateways on radios that sleep, webhooks, false uploads, the office's page and metrics, and outages of days.
- Loads far over k, and each hour's radio time. The urgent deadline had only eight cases that met its conditions.
