"""Copying the neighbours' shares of the newest pages that a mote lacks.

A copy is no vote, and makes no mote `current`: it adds rank only when its owner's share is not to be had.
"""
