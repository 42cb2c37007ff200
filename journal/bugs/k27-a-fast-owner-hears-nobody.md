# K27: motes with fast clocks kept every turn, and sealed nothing

**Who found it.** The black-box season `clocks`, on real processes. The simulator had passed it.

**How it showed.** Eight of 105 motes jumped three minutes every 18 seconds. Nothing sealed from hour 4.6 to 10.

**The cause.** A fast mote learns that it is from the sums of its own turn, in which most motes call the turn sudden. But the next jump passed for stillness, so it closed the page with one to seven motes, and learnt nothing.
Its next wave then came before any sound mote's turn. Those that had learnt forgot again, in two ways.

| fault | fix |
| --- | --- |
| A jump counted as time without news | An owner leaves out any time in which it did not look (`Owner.look`) |
| Reports that came after the closing told it nothing | Its children tell it, if the turn was sudden and counted less than a quorum |
| Any turn that came in time cleared a fast mote, also one of another fast mote | Only terms do that counted a quorum, and were not sudden |
| It started a turn when one question to its neighbours went unanswered | It asks three times |

**The test.** `test_nor_do_they_if_they_jump_before_most_reports_have_come` in `tests/mote/test_fast_clock.py`. It still failed with the first three fixes, since a question and its answer are each sent once.

**A wrong guess.** Faster clocks were to show it in the usual small mesh. But there all reports come between two jumps. It takes a tree that is slow to gather, such as a long file.

**What it costs.** A mote that was once taken for fast, and is then alone, waits up to 45 minutes longer for its next turn.

**What is left.** That season now kept every promise on real processes, in one run, and 32 of its 33 turns from hour 4 to 10 sealed. But fast motes still led nearly all of them, which was not traced.
A fast mote still starts a turn after 13 questions, whatever it is told. By arithmetic, a clock that is over 20 times too fast would then come before every sound one.
