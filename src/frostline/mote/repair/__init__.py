"""Noticing that codewords may be missing, and fetching them from neighbours."""
