"""Clients that send requests and record them. They draw no conclusions."""
