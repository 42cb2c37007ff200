# A pending reading whose second round was small never had a third

**Who found it.** An independent test of [the mend of the flood](spreading-again-flooded-the-flash.md), with real daemons.

**How it showed.** While nothing could seal, a mote was cut off and took 10 readings. Its link came back for one round, failed for two hours, and then worked for twenty. It died, and none of the 10 came home.
So it was, too, for a reading that first reached one neighbour and then shared rounds with seven, if the mote had been cut off once before.

**The cause.** A large round makes a reading due, and the next one carries it. If that was smaller, even the source alone, the reading kept no claim to another. And the size to compare it with was never forgotten.

**The fix.** A source that is alone holds back what is due. A reading that a smaller round has carried gets another turn after three large rounds in a row, then after six, and so on, if the source's flash has room for every unsealed round once more.
The size is forgotten once only newer readings are due. The rules now have their own module, `mote/spreading.py`.

**The tests.** The first two in `tests/store/test_spreading.py`. `test_no_rhythm_of_a_link_sends_a_reading_often` plays the worst rhythms.

**What it cost.** More copies under links that come and go. With rounds whose size was drawn at random from two, in twelve runs of 90 rounds, a reading went 1.2 to 1.7 times on average, where it had gone 1.2 to 1.5 times.
With seven sizes it was 2.0 to 3.6, and had been 1.8 to 2.3. A link that is never up for long may still carry nothing ([M21](m21-holders-are-replaced.md)).
