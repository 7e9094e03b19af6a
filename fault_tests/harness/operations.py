"""Builds ledger operations."""


def build_stock(verb, site, item, quantity, **fields):
    field = {"count": "counted", "adjust": "delta"}.get(verb, "quantity")
    return {"type": f"stock.{verb}", "site": site, "item": item, field: quantity, **fields}


def build_protection(item, is_protected=True):
    return {"type": "item.set", "item": item, "protected": is_protected}


def build_batch(*operations, **fields):
    return {"type": "batch", "operations": list(operations), **fields}


def build_dispatch(shipment, source, destination, quantities, **fields):
    """`quantities` maps each item to its quantity."""
    lines = [{"item": item, "quantity": quantity} for item, quantity in quantities.items()]
    return {
        "type": "shipment.dispatch",
        "shipment": shipment,
        "from": source,
        "to": destination,
        "lines": lines,
        **fields,
    }


def build_receipt(shipment, source, destination, item, expected, quantity, **fields):
    return {
        "type": "shipment.receive",
        "shipment": shipment,
        "from": source,
        "to": destination,
        "site": destination,
        "lines": [{"item": item, "expected": expected, "quantity": quantity}],
        **fields,
    }


def build_amendment(receipt, item, quantity):
    return {"type": "entry.amend", "id": receipt["id"], "item": item, "quantity": quantity}


def build_transfer(operation_type, source, destination, item, quantity, **fields):
    return {
        "type": operation_type,
        "from": source,
        "to": destination,
        "item": item,
        "quantity": quantity,
        **fields,
    }


def build_movement(kind, quantity, **fields):
    return {"type": f"stock.{kind}", "site": "north", "item": "insulin", "quantity": quantity, **fields}
