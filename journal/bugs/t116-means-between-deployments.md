# T116: a day had a mean though no logger was deployed for part of it

## How it showed
An independent test of the site files and their exports found it. A logger that was faster than declared left enough values around a change of mote to fill every slot.

## The cause
The means heeded only the gaps of each deployment, and the time between two belongs to neither.

## The fix
A `not_deployed` gap withholds the mean of every period that it touches.

## What it costs
Even a short pause between two deployments costs its periods their means.

## The test
`tests/sites/test_changes_of_mote.py`.
