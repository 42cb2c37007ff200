# S5, S1 and S11: pages closed without the same motes, turn after turn

**Who found it.** The black-box season `silence`, in which 6 of 96 readings were late, and the tests of poor links and slow answers that were expected to fail.

**How it showed.** Every page sealed, and nearly every mote voted for it. Yet some motes' readings were in none, since their reports came just after each closing.
The season's scenario, simulated, had readings that took over 90 minutes around the end of the silence, on five seeds of six. A log of each mote's joining and reports beside the closing gave these causes.

| cause | fix |
| --- | --- |
| An owner waits for as many motes as the last had at its closing. After 55 came back, that stayed near 260 of 300, because the slowest never got in to raise it | The outcome says how many were present by then, if that is more, and the next turn waits for them |
| Each answer that is no longer wanted raised a mote's patience by half, and nothing measured it. A tenth of the motes waited 12 to 30 s before repeating a frame that is answered in milliseconds | The answer to a message that has gone once is timed, and brings the patience down towards four times that |
| On links that lose half, a child whose acknowledgement was lost is not awaited, and its report takes minutes. The owner took 45 s of stillness for the end, and closed with as few as 28 of 48 | Where calls take over 1.55 tries it waits 150 s, and counts only motes whose marks have come |
| Where an answer takes 30 s, the same 45 s was one or two tries, and the waits between tries grew to minutes | Owners and parents allow four more tries, and repeats lengthen no wait beyond 10 s |
| An owner at once spared a 25th of the motes, and one more. Later it spared three tenths of a quorum, however slow the links | It spares a hundredth for the first crossing, and for as long as news comes if links are poor or slow |
| Sources learnt only from its terms that the first turn after a healing could seal, and had kept back what was stored | [The owner floods once more](m21-one-round-of-contact.md) |

On all six seeds no such reading now takes 90 minutes. That was measured with the first two fixes and the last.

**Each by itself.** 48 sleeping motes lost half of their frames, on 12 seeds:

| | readings over 50 minutes | over 90 | mean mJ an hour |
| --- | --: | --: | --: |
| with the first fix | 61 | 10 | 234 |
| and the longer stillness | 16 | 0 | 204 |
| and counting marks, and sparing few | 15 | 0 | 198 |

Fifteen motes lost a quarter of their frames, and the rest came late by 5 s on average. Of 383 readings so many were late, on eight seeds:

| | late |
| --- | --- |
| with the timed patience | 5, 17, 86, 204, 217, 0, 30, 12 |
| and the owner's longer wait | 0, 3, 121, 0, 3, 3, 21, 0 |
| and no wait beyond 10 s | 0, 1, 0, 0, 0, 0, 18, 5 |
| and the parents' longer wait | none |

With all the fixes, one seed of 12 has 11 late at 5 s, none has any at 2.5 s, and six have up to 248 at 10 s. That is what is left of S11.

**A wrong guess.** A patience that also rose to two or three times the measured answer was worse than none: 1,088 and 1,242 late in all. The round's other waits were still fixed then.

**The tests.** `tests/mote/pages/test_latecomers.py`. Cases of `test_hints`, `test_poor_links` and `test_page_trunks` are no longer expected to fail.

**What it costs.** The first turn after a mote has died closes up to a crossing later, or minutes on poor links. An outcome is sometimes two bytes longer.

## Two faults of links that this brought out
| how it showed | cause | fix |
| --- | --- | --- |
| On the rivals `lpl` and `lpl-timed`, turns had a handful of motes | A frame may wait seconds for its neighbour to wake, and was repeated after 100 ms. The new cap of 10 s then kept the channel jammed | A mote waits twice what its link layer says a frame may take, and there the cap does not hold. The cases of `lpl` and `tsch` that were marked S5 now pass |
| In `test_hints`, one link delivered nothing in three trials, though it was in step | Six callers met at every sample of a dozing mote. They then tried its follow-up samples, which it took only in standby | It takes them while it dozes too |

## What is left
- **S1** is now a want of frames. With half of all frames lost, the relays of 300 sleeping motes afford pages of 11 to 42 readings where 68 come, and those of 1,200 that listen afford 72 to 142 of 360. Reports and answers outnumber fragments there.
- **After a day's partition** of sleeping motes on lossy links, clocks have drifted apart, and lone motes took four hours or more to be found. A sweep each hour would find them, at five times a usual hour's energy. A test holds motes that are cut off to twice, so that was not tried.
