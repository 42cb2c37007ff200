# Scouts, and what else made bad weather late

## The problem
In *flicker* each link is dead 30% of the time, for a minute at a time. In *fog* every link loses 60% more of its frames. On harsh ground both broke promise 7.

A tap on the simulated air sorted each mote's frames by kind, and a probe followed sixty motes' marks up the tree and noted why they waited. The causes below are from those traces.
Unless a line says otherwise, a figure is one run of 1,000 motes at k = 800 on harsh ground and the board, with three hours of flicker in a run of four or five. It is the share of the owed readings that sealed within 90 minutes.
Seeds 905 to 907 were tuned on. One failed page moves such a figure by ten points, so the steps are only roughly ranked, and most were measured in groups.

| each row adds to the one before | 905 | 906 | 907 | 3,000 motes, 905 |
| --- | --: | --: | --: | --: |
| before | 94.1 | 46.7 | | a backlog grew, and the run was stopped |
| scouts alone | 75.8 | 88.8 | | |
| turns in flicker are hurried, a wave that counts no calls keeps the last weather, and busy relays help last | 100 | 88.8 | 99.0 | |
| fewer scouts, single tries of a link that has failed, fewer repeats of a flood's calls | 89.2 | 99.7 | 97.7 | |
| no long searches in flicker, and bolder relays | 99.8 | | 92.7 | |
| relays judge the weather themselves, and a target that has some fragments is asked first | | | 99.7 | |
| scouts go on during long tries, and trees shun links that have no way round | 99.3 | 99.8 | | 79.4 |
| a second flood when the weather breaks, and shorter holds at small relays | | | | 95.8 |

## Going round a link
A message used to be handed to a helper on a guess. If that one's link was dead too, it went on to another. Messages wandered through seven helpers at the price of all their fragments for each hop, and some ended at a mote that had no link to their target.
The child then waited nine minutes before it said that it lacked anything.

A message now stays with its holder until a *scout* of one frame has shown a way that works (`mote/pages/scouts.py`). By itself that was no clear gain, as the table shows: the scouts cost as many frames as the wandering had.
What it bought was that the other steps could be bold, since messages were no longer lost.

- **Long ways lost.** A way of five to seven hops that a search has found breaks within seconds in flicker, and stranded its messages. There a search now waits four minutes, by when nearly all fades have ended.
- **Patience lost.** One pass in four gave the link layer all its tries, in case the neighbour slept. That took up to 100 s, in which nothing else was tried.
- **Lists were not the limit.** Most links of the trunk that stalled for 45 s had at most one neighbour in common, by the motes' whole tables too. Harsh ground is nearly a tree.

## Knowing the weather
| what was seen | what was done |
| --- | --- |
| A repeated or early wave counts no calls, so its leader forecast fair weather in mid-flicker | The last weather stands |
| Relays reckoned with the last turn's weather. The first page after a fog was a quarter of what they could carry | A relay with 100 motes judges by its own branch's sums (`mote/pages/weather.py`) |
| In the first turn of a storm, motes searched for 20 to 45 frames each. Its heirs took it for dead, and began turns with the same stale forecast, one after another | The leader floods again with the right forecast, as soon as a sixth of the calls have gone unheard |
| In fog each call has more tries, so few go unheard. The verdict flipped, and the page that followed ran its relays dry | A fog lasts while calls still take many tries and one in 22 goes unheard |
| Each turn in flicker waited for fewer motes than the last, down to 2,300 of 3,000 | The forecast keeps the higher number while links are out |
| On ground that always loses half, searches, scouts, quiet turns and early heirs all spent frames for nothing | A mote whose typical link delivers under 65% does without them, or nearly. Among 120 such motes, no reading was late on six seeds |

## Two stalls that had nothing to do with weather
- **A lost last train.** A short last train is answered only if some of it is missing. Its receiver listened for slightly less than four full frames, so it could miss all of four and say nothing. The branch then waited three minutes. Large branches are now always answered.
- **A receiver with no RAM.** It heard part of each train, dropped that, and asked for the rest. In a scripted case its sender spent 1,191 frames in six minutes. It now pauses after two such trains, and spends 293.
  Where radios sleep it does so only in bad weather, since the highest rates were measured without it. It should be tried there.

## What lost or was left out
| | |
| --- | --- |
| turns of 12 minutes while a backlog of over two pages waits | Not needed. Without them 3,000 motes cleared about 680 old readings an hour after a fog, where they had cleared 400 |
| an heir that holds back if its own calls have gone unheard | The second flood does the same for all heirs at once |
| spare copies of the last few fragments, on lossy links | By arithmetic it saves two frames of eighty, so it was not built |

**A wrong guess.** That flicker was late because turns were slow. At 1,000 motes it was late because pages were too small, and were then not hurried for that very reason.

## What is left
- **Harsh flicker at 3,000 motes is still late.** A turn takes about half an hour, of which gathering takes 11 to 15 minutes. A relay near the leader, or at a neck, still runs dry in about one turn of four, and that page is small or fails.
  Those relays are forks, and in flicker they can seldom share a train.
- **In a harsh fog 3,000 motes sealed next to nothing for two hours, and then about 200 readings an hour of 800.** So the aim of 99% within 90 minutes is far off. By arithmetic a relay that is no fork would need 1,200 frames for a full page, and a fork 1,600.
- **Two heirs can take turns at starting early.** In a small harsh `burst` (seed 1301, commit cfbff8a5), two motes began eleven turns three minutes apart, spent the relays' frames, and left 3.7% of the readings late.
  That has [since been mended](bursts.md).
- **Seasons of days,** with one-way links and storm after storm, and partitions that flap or leak, were [played later](weathers-of-0-6-0.md#seasons).
- S1, S5, S25 and S29 are still open. In S25 the hub's frames go to each child's answers, and in S29 the source needs nearly its whole budget for its own readings.
