# Checks of flights that had been eased

Each was judged against the promises, by someone who had not eased it. [Why they were eased](replaced-tests/README.md) is told elsewhere.

| check | verdict | reason and evidence |
| --- | --- | --- |
| `history`, D29 took a reading's own stamp | **Restored** earlier, with the mend of K3 | It excused a real fault. `test_no_jump_lets_a_reading_be_named_by_its_stamp` holds the rule to that |
| `history`: a source could be silent on its daemon's word of a stall | **Restored** | A daemon that logged false gaps would have passed. The recorder now notes when the kernel has not shown a daemon asleep for 100 survey seconds, and a logged gap counts only within such a time. A history of 52 hours on an overloaded machine, with 115 logged gaps, kept the rule |
| `history`: twins got twice the frames | **Restored** | One could pass its budget while the other was quiet. A twin's datagrams now bear a mark, and each board is held to 1,500. That history had two twins, and no breach |
| `history`: no proof was owed across a set-back | **Narrowed** to motes whose clock the recorder had disturbed | Stamps that went back for no cause excused themselves. After a real set-back promise 4 owes no proof, since it says "whole only if" |
| `history`: a deadline need not move while a failed flash is awaited | Stays | The fault is in the recorder's own record, and such a mote may hold sealed readings that it could not give. To move the deadline could make it false. The rule that it is true has no excuse |
| `check`: a setting that no write can have held counts as a rollback (K4) | Stays | Without it, `torture --aimed --wear --seeds 29` has 28 readings two minutes early, which is their sources' own earlier jump. Those motes took no write from before the setting until a boot, so their flash is that of a rollback, which promise 4 lets undo a setting. The stamps are signed, and `decode` may be given no answer of their source. A real survey's archive corrects them (`device/test_lost_setting.py`). One that is flown from a run's record does not |
| `test_page_flight`: waits could be 35% | **Restored** to a third | They are 10.6 of 37.8 virtual seconds |
| A `Desk` dates first meetings at hour 0 | Stays, and no longer stands alone | It gives the drone more chances to say `complete`, so a false one shows sooner. It did hide verdicts that were owed, as in A47 and in A14's untold time. Those are held with the real code by the tests on a `Field`, such as `test_drawn_flights`, `test_untold_time` and `test_half_stayed_up` |
| Two cases of `test_sorties`, marked as A14 once they broke | **Restored,** and [mended](bugs/a14-flights-on-time.md) | The marks are off, and the demands are the same |
| `test_made_up_motes`, and two cases of a dying root, likewise | Still marked | They stay as strict. That page says what a mend would take |

One rule asks less than it did. Once a twin has given up its id, the archive calls that id silent until its flash is erased, since one board's numbers prove nothing of the other's readings.
D29 and D34 took that for a false silence, 824 times in that history. Once a flight has named the twin, they now excuse the time from the last visit before the recorder made it, to the first that finds it erased.
