# The round's coordination, measured at full size

## The question for many machines
Seven changes of the round were each judged on a few runs, most of them small, and two whole runs of one design differ by more than most changes gain. Together, do they keep promise 7 at 3,000 motes in every weather, on basins that nothing was tuned on, and at what cost in energy? And where does the highest rate now lie?

That takes about 120 runs of 3,000 motes, half of them of release 0.6.0, at 15 to 70 minutes of a core each. One machine of 32 cores, shared with the tests, has managed only three at a time. So the runs go to the fewest machines that give each a core, and those are given back as soon as the results are fetched.
