"""Benchmarks that drive tgfs through its mount and check every answer."""
