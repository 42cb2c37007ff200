# T120: a plan said that an event loses 0 minutes

## How it showed
An independent test of the site files and their exports found it. Its site file had one logger, which none of the three landslides buried. The fix of T89 brought it.

## The cause
An empty list of losses counted as a loss of 0.

## The fix
The plan says that the loss is not known, and names `--landslide`. Its JSON has null.

## What it costs
The user must plan again to learn the figure.

## The test
`test_the_loss_is_not_known_if_no_landslide_buries_a_logger` in `tests/plan/test_event.py`.
