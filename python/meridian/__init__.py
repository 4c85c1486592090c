"""Subscribes to Meridian's checked grid states, and reads its archive. See docs/use/python.md."""

from .archive import Archive, Incomplete, Series, in_pieces
from .equipment import Equipment, NamedBus, NamedStation
from .events import Events
from .records import (
    Bus, Cell, Estimate, Finding, Frequency, Island, MovedEnd, Section, Skipped, Status, Transformer,
)
from .signals import Signals, SignalValue
from .site import Gateway, Site
from .subscription import Subscription
from .taps import TrueTap
from .wire import Filter, Refused

__all__ = [
    "Archive",
    "Bus",
    "Cell",
    "Equipment",
    "Estimate",
    "Events",
    "Filter",
    "Finding",
    "Frequency",
    "Gateway",
    "Incomplete",
    "Island",
    "MovedEnd",
    "NamedBus",
    "NamedStation",
    "Refused",
    "Section",
    "Series",
    "SignalValue",
    "Signals",
    "Site",
    "Skipped",
    "Status",
    "Subscription",
    "Transformer",
    "TrueTap",
    "in_pieces",
]
