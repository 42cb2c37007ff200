# T125: a day had a mean though four of its hours were withdrawn

## How it showed
An independent test of the site files and their exports found it. The logger was faster than declared, so the other hours filled every slot.

## The cause
Withdrawn rows were passed over, since their times may be wrong.

## The fix
A withdrawn row withholds its period's mean until its time has a good value, or the records on both sides of it have a later revision. A later row anywhere in the period would not do, since a logger that goes on gives those.

## What it costs
Stray rows that are withdrawn cost the mean until the true file has gone in again. If they lie a step or more before the first true record or after the last, their period stays without one.

## The test
`tests/sites/test_means_after_a_mending.py`.
