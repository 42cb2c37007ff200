"""`frostline watch`: a live page and Prometheus metrics of a run or a drone's archive (docs/data.md).

Both are drawn from one `View` of the package `assessment`, and work nothing out for themselves.
"""
