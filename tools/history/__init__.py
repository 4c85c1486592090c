"""Holds a record of a running site against Meridian's promises. It shares no code with the product."""
