"""A black-box check of the promises. It uses only the command line, a run's files and the live client."""
