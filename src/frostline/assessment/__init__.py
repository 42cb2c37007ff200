"""What is known of a survey, as of when: what is missing, and what is at risk.

Every view takes its answers from here: the live page, the metrics, both reports, `status` and `fly`.
"""
