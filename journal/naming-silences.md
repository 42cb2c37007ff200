# When the office calls a mote silent

## The problem
Ten motes that have been silent for an hour must be named by then, and under 1% of such alarms may be false. Rounds are 27 minutes apart, and a round's list of motes reaches the office up to 9 minutes after it began.
A mote that dies just after a round misses the second one at minute 54, so the office may have only one list when the hour ends.

## The options
I recorded the uploads of two simulated days with no deaths, each of 300 motes and one gateway, and replayed them under each rule. Every event is then false.

| a mote is silent | rough ground | all links fading 30% of the time, in spells of 2 minutes |
| --- | --: | --: |
| as soon as a list lacks it | 0 | 40 notices and 1 alarm |
| 59 minutes after its last round, if one list lacks it | 0 | 1 notice |
| 59 minutes after, if two lists lack it | 0 | 0 |
| **59 minutes after: one list for ten or more motes, and two for fewer** | 0 | 0 |

The third rule misses the hour whenever the second list is late, which it was in 2 of the 54 fading rounds. The fourth keeps the deadline where it is promised. Two days are too few to show the 1%, which `frostline check` judges in every run with a gateway.

**That did not hold at 3,000 motes.** With 30% of the links flickering, 206 living motes missed one round, and the fourth rule raised a false alarm. A round's news now says whether links were fading, and such a round counts half. So in a storm an alarm may come after the hour.

## Storms
In flicker among 3,000 motes, the list at a round's close lacked up to 203 living motes, and most of those came in the next ten minutes. So the leader now renews its list every three minutes.
And if ten motes are missing, it has the next round start within 20 minutes, so that two rounds have spoken when the hour ends.

I then replayed the uploads of storms in which 12 motes stopped every 47 minutes, under each weight for a stormy round.

| a stormy round counts | two small basins: named in an hour | one of 3,000 motes whose rounds took 20 to 45 minutes: named in an hour | and its alarms that had ten living motes |
| --- | --: | --: | --: |
| in full | 28 of 28 | 5 of 6 | 4 of 6 |
| half | 28 of 28 | 4 of 6 | 2 of 5 |
| **half, once it is decided** | 27 of 28 | 1 of 6 | 0 of 4 |

The small basins had no such alarm under any rule, and alone would have misled me. The last rule stays, since an alarm that buries hundreds of living motes is worse than a late one.

## Silent, or out of reach?
A gateway that hears 8 of 60 motes cannot tell whether 52 have died or it is cut off itself. I first thought of comparing each round with the motes of the last few hours. But after those hours an isolated gateway would call the whole mesh silent.
Comparing with the roster fails the other way: once half of a survey has died, no later death could be named. So each mote remembers the size of the last round that it was in, and is silent only if a round of over half that size lacks it. Otherwise it is `unknown`, with an alarm of its own.

A mote is also judged only by gateways that heard it at about its last round. Without that, a split whose far gateway loses its uplink would be called a landslide.
