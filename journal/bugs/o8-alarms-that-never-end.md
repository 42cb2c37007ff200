# O8: an alarm never ended if its motes returned in parts

An independent test of the office found it in 0.6.0. Each part was too small for `region_heard`, and the office did not remember which motes an alarm had named.

It now [keeps its open alarms](o7-landslides-and-false-alarms.md). One ends when all its motes are back, or for as many as make a region. `tests/office/test_alarms.py` returns each region in drawn parts.

**Still open:** a storm can keep living motes out of two rounds in a row, and the office then calls them `silent`, where `unknown` is true. Waiting for a calm round would leave a landslide in a storm unnamed for as long as the storm lasts. `tests/known/test_regions_in_a_storm.py` shows it.
