"""Making one archive of several. `merge` pools their rows, and `branches` combines their survey states."""
