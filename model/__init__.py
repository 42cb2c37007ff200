"""A model of rosters, rounds and horizons for the Spin model checker (model/README.md)."""
