"""The people at the command post and at the addressed radios."""

import asyncio
import json
import random

from load.clients import Clients
from load.plan import COMMAND_POST, Order

SECRET_FILE_NAME = "command.secret"
POLL_PERIOD_S = 5
RETRY_PERIOD_S = 1
# The probability, at each poll, that a person acknowledges a shown order.
ACKNOWLEDGE_PROBABILITY = 0.3
# People with a multiple of this number never acknowledge.
UNRESPONSIVE_INTERVAL = 4


class OrderClients:
    def __init__(self, clients: Clients) -> None:
        self.clients, self.recorder = clients, clients.recorder
        # The post gives one order at a time, since each changes its `revision`.
        self.post_lock = asyncio.Lock()

    def start_all(self) -> None:
        for order in self.clients.plan.orders:
            self.clients.start_task(self.run_order(order))
        for radio in range(self.clients.radio_count):
            self.clients.start_task(self.poll_orders(radio))

    async def send_to_post(self, method: str, path: str) -> tuple[int, bytes]:
        """Repeat the request until the status is not 503, as docs/orders.md permits."""
        secret_path = self.recorder.directory / SECRET_FILE_NAME
        while True:
            if secret_path.exists():
                status, body = await self.clients.send_request(
                    COMMAND_POST, method, path,
                    f"Authorization: Bearer {secret_path.read_text().strip()}\r\n")
                if status and status != 503:
                    return status, body
            await asyncio.sleep(RETRY_PERIOD_S)

    async def give_order(self, order: Order) -> int:
        """Return the order's ID."""
        audience = (f"radios={','.join(map(str, order.radios))}" if order.radios
                    else "audience=everyone")
        self.recorder.log_event("order_request", kind=order.kind, radios=order.radios)
        while True:
            revision = json.loads((await self.send_to_post("GET", "/api/orders"))[1])["revision"]
            status, body = await self.send_to_post(
                "POST", f"/api/orders?kind={order.kind}&{audience}&revision={revision}")
            response = json.loads(body)
            if status in (200, 202):
                self.recorder.log_event("order_response", kind=order.kind, id=response["id"])
                return int(response["id"])
            if response.get("code") != "revision_changed":
                raise ValueError(f"{order} was refused with status {status}: {response}")

    async def run_order(self, order: Order) -> None:
        await self.recorder.sleep_until(order.at_s)
        async with self.post_lock:
            order_id = await self.give_order(order)
        if order.cancel_s is None:
            return
        await self.recorder.sleep_until(order.cancel_s)
        self.recorder.log_event("cancel_request", kind=order.kind)
        # After a storage loss, the post lacks the order until a neighbor supplies it.
        while (await self.send_to_post("DELETE", f"/api/orders/{order_id}"))[0] >= 400:
            await asyncio.sleep(RETRY_PERIOD_S)
        self.recorder.log_event("cancel_response", kind=order.kind)

    async def poll_orders(self, radio: int) -> None:
        await asyncio.sleep(random.uniform(0, POLL_PERIOD_S))
        while True:
            body = await self.clients.fetch_resource(radio, "/api/orders")
            for order in json.loads(body)["orders"] if body else []:
                if (order["is_active"] and order["own_receipt"] == "delivered"
                        and radio % UNRESPONSIVE_INTERVAL
                        and random.random() < ACKNOWLEDGE_PROBABILITY):
                    self.recorder.log_event("acknowledgment_request", target=radio,
                                            kind=order["kind"])
                    await self.clients.send_request(
                        radio, "PUT", f"/api/orders/{order['id']}/acknowledgment")
            await asyncio.sleep(POLL_PERIOD_S)
