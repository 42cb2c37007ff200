"""`frostline watch`: a live page and Prometheus metrics of a run or a drone's archive (docs/data.md).

`watcher.py` notices what has changed on disk, and makes a `View` of it. The page and the metrics are both
drawn from that view, so they agree.
"""
