# One observer in place of the keepers
