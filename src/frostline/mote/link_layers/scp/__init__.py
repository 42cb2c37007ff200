"""Scheduled channel polling, after SCP-MAC: a rival to the default link layer."""
