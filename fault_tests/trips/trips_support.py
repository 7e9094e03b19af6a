"""Adds handoffs of rice to the fleet of `parts_support`."""

import sys
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parent.parent / "parts"))

from parts_support import *

ROUTE = {"from": "depot", "to": "north", "item": "rice"}


def offer_rice(node, handoff, quantity):
    return node.write_operation({"type": "handoff.offer", "handoff": handoff, **ROUTE, "quantity": quantity})


def accept_rice(node, handoff, quantity):
    return node.write_operation({"type": "handoff.accept", "handoff": handoff, **ROUTE, "quantity": quantity})
