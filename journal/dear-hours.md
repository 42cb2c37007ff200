# A dear day, and a mote that sent 1,321 frames

Two figures had no explanation: the week's fifth day ([verification.md](verification.md)), and the last hour of run B ([hosts.md](hosts.md)). Each was a
defect of the mote, and neither broke a promise. Energy is mJ a mote-hour, and "before" is 6819809.

## The fifth day
The week was played again with every frame recorded. Three rounds failed that day, each because a relay's battery ran out while batches spread:
at hours 96.26, 115.78 and 115.88, with 95, 455 and 1,023 motes at or below it. The 24 hours up to hour 115 were like any others. The day's mean was 10 mJ above the fourth's:

- **5 mJ outside refilling,** about what three rounds spread twice cost. That is the price of retrying ([rounds.md](rounds.md#left-open)).
- **5 mJ of refilling,** which ran on into the sixth day. Orphans never hear that nothing sealed, so they copied the lost round's batches from one another. Each gain was
  announced, and set every neighbour reading the whole list of rounds again. In hour 117 that took 119,000 frames, to bring 1,114 of copies.

Seed 3 of the week lost a *root* at hour 28.7, and the whole basin refilled for ten hours.

**The mend:** such batches are still copied, since they may have sealed, but only a gain from a round known to be sealed is announced, or earns another pass.
Here the root of a calm season is destroyed 8 s after its plan in hour 8, and 18 hours are played, with both of this page's mends:

| seed | frames of refill, before | after | mean, before | after | busiest 1%, before | after |
| --- | --: | --: | --: | --: | --: | --: |
| 1 | 1,059,225 | 90,770 | 86.4 | 70.6 | 132.6 | 113.5 |
| 2 | 747,216 | 90,802 | 83.5 | 70.1 | 128.2 | 112.9 |
| 3 | 1,436,681 | 91,436 | 93.8 | 68.3 | 146.5 | 109.7 |

## The 1,321 frames
A turn on the trunk is 600 to 700 frames, so this was twice the usual, and not thirty times. The hosts' journals put 1,046 of them in one minute of one round, in which
that mote's host ran 9 s late. They do not hold the kind of each frame, so the rest is from reading the code and from a model.

A relay answered each `Status` with all that it said was missing, unless it came within a twelfth of a second of the last burst. Behind a queue a `Status` is older
than that, so bursts that were only late went again, and lengthened the queue. The tempo does not help: it is measured while the tree grows, when there is no queue.

**The mend:** a request that lacks no less than the last one gets a single codeword, with its spares. If the burst really was lost, the next request shows progress, and gets the rest.
In the model, the simulator's 3,000 motes lie in 100 squares, and each square sends one frame at a time. Seeds 2 to 4 of `landslide-hosts`, its first 2.8 hours:

| a frame takes | most frames of a mote in an hour, before | after | mean mJ, before | after | sealed, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| 7 ms | 1,010, 1,345, 1,450 | 708, 720, 679 | 60, 65, 86 | 60, 63, 56 | 1,890, 1,995, 1,948 | 1,891, 1,996, 1,854 |
| 10 ms | 1,480, 1,480, 1,480 | 1,112, 712, 1,133 | **307, 114, 314** | 53, 59, 57 | **950**, 2,053, **901** | 1,891, 1,883, 1,856 |

At 5 ms nothing was amiss before, on one seed. A radio takes about 5 ms and neighbours share a channel, which the simulator leaves out, so the margin was thin.
On [1,000 machines](hosts.md#the-survey-on-1000-machines), with both mends, no mote sent more than 911.

## What the mends cost elsewhere
Any change draws other trees, so single pairs differ by a few percent either way. Those of seed 1, grey links and the glaciers are against the runs at 9382ec3.

| season | hours | mean, before | after | busiest 1%, before | after |
| --- | --- | --- | --- | --- | --- |
| calm, seeds 1 to 3 | 50 | 66.6, 67.5, 66.8 | 66.7, 67.3, 65.7 | 93.4, 96.1, 94.3 | 95.6, 95.6, 94.7 |
| calm, seeds 2 and 3 | 16 | 63.4, 62.5 | 65.1, 64.4 | 113.1, 109.2 | 112.5, 105.8 |
| every link at a half, seeds 1 to 3 | 12 | 108.9, 117.1, 114.0 | 110.6, 114.8, 114.4 | 223.6, 248.5, 240.0 | 236.8, 225.0, 256.6 |
| grey links | 16 | 68.6 | 67.5 | 113.5 | 108.9 |
| Hintereisferner, 20% loss | 16 | 88.5 | 88.4 | 169.5 | 164.5 |
| Baltoro | 16 | 82.3 | 84.0 | 295.9 | 304.5 |

With the first mend alone, the calm season's `radio.csv` is the same byte for byte.
The week's seed 3 went from 119.9 to 94.3 over 48 hours, but that says little, as deaths no longer strike the same rounds. Torture seeds 1 to 100 pass, with a least margin of 20 motes.

## Wrong guesses
- That B's mote was a neck left by the landslide, or on the trunk twice in the hour. It cut nobody off, and all but one of its frames were in one round.
- That an hour at 100 mJ is a sign of trouble. Rounds are 57 minutes apart, so one hour in twenty has two.
- That only requests which had heard *nothing* of a burst did the harm. Holding those alone to two codewords still left a mote at 1,480 frames, and queues of 29 s.
- Remembering what each peer last lacked. It worked as well, but took 1.5 KB that the 64 KB do not have. The size of the last burst was already kept.

## Left open
- **A relay that dies during the census can make the round cost six times the usual.** In seed 3, hour 18, one hid 502 motes: too few to call the round off, and too
  many for shares, so it ran at full rank, and the hour cost 360 mJ. It was seen once in 350 hours of steady deaths. Calling such a round off once would save that, and delay seals under churn. Not tried.
- **After a root's death nobody counts as whole again,** since each finds its donors short, so any neighbour's news sets off more passes. That put `tests/mote/test_refill.py` over its
  limit, at 4,160 requests. A repeated pass no longer passes over short donors, which brought it to 3,093, but the cause remains.
- **An orphan still reads the whole list of rounds twice,** to learn of one. With a full window that is about four times the pages of the table above.
- **Nothing slows a round for a queue.** At 10 ms a frame the busiest mote still sends up to 1,133, and slower channels were not measured with the mend.
