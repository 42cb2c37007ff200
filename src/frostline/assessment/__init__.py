"""What is known of a survey, and as of when: what is missing, and what is at risk.

Every view takes its answers from here: the live page, the metrics, both reports, `status` and `fly`.
They choose how to show an answer, and work nothing out for themselves.

- `watcher.py` reads what is on disk, and makes a `View` (`view.py`). That joins up to four sources of news:
  the archive (`archive_view.py`), the office (`office_view.py`), a site file (`site_view.py`) and the
  testbed's record (`mesh_view.py`).
- `losses.py` says which readings are missing, and `stations.py` which records each borehole lacks.
- `risks.py` says whether all is well. Its answer is "unknown" once the latest news is old.

A new source of news need only move `View.known_at` on, and add to the facts that these modules read.

The *site file* is where the user describes the survey's boreholes and other sensors. A *run* is a rehearsal
of a survey, in the simulator or on the testbed's processes.
"""
