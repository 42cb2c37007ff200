# T90: a planned flight was too short, or too fast

## How it showed
An independent test of plans found three cases in 0.6.0. The drone left sleeping motes in the middle of its third visit. It left a busy mote's readings behind. And a mission set its only speed where ArduCopter of 2022 and 2023 forgets it.

## The cause
The speed of a visit was measured on a radio that is always on, and that test measured half of it through a co-processor. Every mote was taken to be an average one. The speed was set straight after the take-off.

## The fix
A survey whose radios sleep is planned at half the speed. Each mote that logs more than the average gets time for a window of its own readings, and any mote may be that one if the loggers have no places. The speed is set after the first waypoint, which is straight above the take-off.

## What it costs
Planned visits to sleeping motes take up to twice as long, and so do the waits in the mission that `fly` writes. That mission still allows only for an average mote. The half rests on one measurement of long visits, on emulated co-processors.

## The test
The last two in `tests/plan/test_hovering.py`, and `test_both_autopilots_take_each_item_of_a_plan_and_it_returns_to_launch` in `tests/plan/test_missions.py`.
