"""Maps and charts for people: a run's folder as one page that works offline (docs/simulate.md)."""
