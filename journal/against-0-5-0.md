# Against release 0.5.0, on the same basins

Release 0.5.0 (ffb2b433) and commit cfbff8a5 were played in turn, three times each, on an otherwise idle machine of 32 cores:

    python -m benchmarks.main_job 1000:267:64:8 300:80:64:14 1000:5000:64:3 1000:8000:28:3 --seeds 811 812 813

Nothing was tuned on these basins. Each cell has the three in order, and the repeats gave the same figures. The first two hours are left out.
In every run one quorum gave back each sealed reading exactly, but `frostline check` was not run.

| motes, and readings offered an hour | figure | 0.5.0 | cfbff8a5 |
| --- | --- | --: | --: |
| 300, 80 | busiest 1%, mJ an hour | 78, 82, 79 | 60, 57, 62 |
| | the mean mote | 39, 40, 39 | 41, 40, 38 |
| 1,000, 267 | busiest 1% | 109, 116, 115 | 82, 79, 79 |
| | the mean mote | 49, 50, 51 | 45, 45, 45 |
| 1,000, 5,000 of 64 bytes | sealed an hour | 1,946, 1,918, 2,062 | 3,983, 4,137, 3,570 |
| 1,000, 8,000 of 28 bytes | sealed an hour | 2,104, 2,431, 1,753 | 6,871, 7,088, 7,222 |

The last two rows are overloads that `survey new` refuses, and count one hour only. The mean mote of a small site has gained nothing.

**The simulator is slower.** The twelve runs took 1,334 to 1,412 s of processor on 0.5.0, and now take 1,605 to 1,892. The light cases seal no more than before and still take 1.3 times as long. The cause was not traced.

## The release
Commit 62f01593 was played against 0.5.0 in the same way, on new basins and with shorter cases. Only the first hour is left out, and the overloads are of 500 motes, so these rows cannot be set against those above.

    python -m benchmarks.main_job 500:5000:64:2 500:8000:28:2 1000:267:64:5 300:80:64:14 --settling 1 --seeds 871 872 873

| motes, and readings offered an hour | figure | 0.5.0 | 62f01593 |
| --- | --- | --: | --: |
| 300, 80 | busiest 1%, mJ an hour | 74, 80, 76 | 57, 63, 55 |
| | the mean mote | 39, 40, 39 | 40, 40, 39 |
| 1,000, 267 | busiest 1% | 119, 137, 119 | 85, 86, 86 |
| | the mean mote | 48, 47, 48 | 43, 43, 43 |
| 500, 5,000 of 64 bytes | sealed an hour | 1,982, 1,734, 1,629 | 2,635, 2,584, 2,829 |
| 500, 8,000 of 28 bytes | sealed an hour | 2,190, 1,647, 2,404 | 4,982, 5,066, 4,972 |

Again one quorum gave back each sealed reading exactly, and `frostline check` was not run. The simulator is still slower: 803 to 849 s of processor, against 684 to 787.
