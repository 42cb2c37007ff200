# M1: a mote that had been down passed old rounds off as young

**Who found it.** Independent tests of the mote's core and of the clients.

**How it showed.** One daemon of six was down for 57 hours. After its return the other five held hours 6 to 24, and had erased 25 to 45.
Separately, a batch whose source had been down was named for hours 5 and 6, though its reading was of hour 1.

**The cause.** Monotonic time stands still while a mote is down, so an age by it is only a lower bound. A copy from a neighbour was stamped with such an age, and eviction went by the stamp.
A copy of one more batch could also make a round that the mote had voted for younger. The hours in a batch's name came from the same kind of age.

**The fix.** Each decision has a serial, which no clock enters into. It is on flash with the round's outcome, and in each summary. A copy is placed between the rounds with lower and higher serials,
and is not fetched if it is from before one that has left the window. Copies have a record of their own. They never move a round, they give way to the mote's own codewords on flash and in the index,
and to evict one is no loss that the drone must hear of. A batch's name goes by the reading's own time too.

The names of rounds would have given an order with no new field, but they are the roots' clocks. To take only ages that the neighbour can vouch for would have left a mote unable to refill after any blackout.

**The tests.** `tests/mote/test_eviction_order.py`: `test_a_mote_that_was_down_for_days_…`, `test_copies_give_way_…` and `test_a_batchs_name_…`.

**What it cost.** Format 3. Up to three bytes in each report, decision and entry of a summary, and up to nine in each outcome on flash. Serials stay on flash, so placing a copied round reads each outcome once.
A round whose decision a mote never learnt has no serial, so a copy may be placed one round too early. A boot that finds more rounds than the index holds drops copies first, and fetches them again.

**Since 0.3.0.** The first and third tests stay. Copies have a stream of their own, and the second is `test_copies_leave_room_for_a_window_of_the_rounds_that_a_mote_votes_for`, in the same file.
