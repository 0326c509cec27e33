"""The checks. Each takes a `Model` of the record, and yields a line of evidence for each violation."""

CHECKS = []


def check(function):
    CHECKS.append(function)
    return function
