# T82: the advice for a dead mote's gap filled nothing

## How it showed
An independent test of everyday use found it in 0.6.0. A dead mote was replaced, and `status` said to submit the logger's file with `--again`. The new mote left the lacking rows out, and the gap stayed.

## The cause
A mote takes only the rows of its own deployment. No message said that the swap must then be dated at the first lacking row.

## The fix
`status` and the page name that edit when a gap is of a mote that has left its borehole. So do the manual, and `submit` when it leaves out rows of an earlier mote's time. It costs nothing.

## The test
`test_the_advice_for_the_rows_of_a_dead_mote_lets_its_successor_take_them` in `tests/sites/test_edits.py`.
