# T96: `--follow` made a reading of every unfinished profile

An independent test of the clients and connectors found it in 0.6.0. A logger wrote a line for each depth, a second apart. Each look offered the profile so far, so eight depths cost eight readings, and MQTT called measured values `missing`.

Only an unfinished line was held back. Now the last profile also waits while it has fewer rows than one of the last hundred. It is offered when it is whole, when the next time begins, or when its file is replaced.

The test is `test_a_profile_that_is_written_line_by_line_is_one_reading` in `tests/inputs/test_growing_files.py`.
