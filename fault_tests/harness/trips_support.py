"""Adds handoffs of rice to the fleet of `parts_support`."""

from fault_tests.harness.parts_support import *

ROUTE = {"from": "depot", "to": "north", "item": "rice"}


def offer_rice(node, handoff, quantity):
    return node.write_operation({"type": "handoff.offer", "handoff": handoff, **ROUTE, "quantity": quantity})


def accept_rice(node, handoff, quantity):
    return node.write_operation({"type": "handoff.accept", "handoff": handoff, **ROUTE, "quantity": quantity})
