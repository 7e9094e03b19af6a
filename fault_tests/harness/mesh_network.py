"""The links of a Mesh: one TCP proxy for each ordered pair of nodes."""

import asyncio
import contextlib
import threading
import time


class MeshNetwork:
    """TCP proxies. Bytes in a direction that is in `blocked` stall. `delays` is in seconds, and `rates` in bytes per second."""

    def __init__(self):
        self.blocked, self.delays, self.rates, self.ports, self.tasks = set(), {}, {}, {}, set()
        self.loop = asyncio.new_event_loop()
        self.loop.set_exception_handler(lambda *_: None)
        threading.Thread(target=self.loop.run_forever, daemon=True).start()

    def get_proxy_port(self, source, target):
        if (source, target) not in self.ports:
            start = asyncio.start_server(
                lambda *streams: self.serve_connection(source, target, *streams), "127.0.0.1", 0
            )
            server = asyncio.run_coroutine_threadsafe(start, self.loop).result()
            self.ports[source, target] = server.sockets[0].getsockname()[1]
        return self.ports[source, target]

    async def serve_connection(self, source, target, client_reader, client_writer):
        self.tasks.add(asyncio.current_task())
        writers = [client_writer]
        try:
            if (source, target) not in self.blocked and (target, source) not in self.blocked:
                server_reader, server_writer = await asyncio.open_connection("127.0.0.1", target.peer_port)
                writers.append(server_writer)
                await asyncio.gather(
                    self.forward_bytes((source, target), client_reader, server_writer),
                    self.forward_bytes((target, source), server_reader, client_writer),
                )
        except OSError:
            pass
        finally:
            self.tasks.discard(asyncio.current_task())
            for writer in writers:
                writer.close()

    async def forward_bytes(self, direction, reader, writer):
        queue = asyncio.Queue(256)

        async def read_chunks():
            chunk = True
            while chunk:
                try:
                    chunk = await reader.read(4096 if direction in self.rates else 1 << 16)
                    if rate := self.rates.get(direction):
                        await asyncio.sleep(len(chunk) / rate)
                except OSError:
                    chunk = b""
                await queue.put((time.monotonic() + self.delays.get(direction, 0), chunk))

        read_task = asyncio.create_task(read_chunks())
        with contextlib.suppress(OSError):
            while True:
                due_time, chunk = await queue.get()
                if (delay := due_time - time.monotonic()) > 0:
                    await asyncio.sleep(delay)
                while direction in self.blocked:
                    if read_task.done():
                        chunk = b""  # The sender closed the connection during the partition, so its bytes are lost.
                    await asyncio.sleep(0.05)
                if not chunk:
                    break
                writer.write(chunk)
                await writer.drain()
        read_task.cancel()
        writer.close()

    def partition_nodes(self, first_side, second_side):
        self.blocked |= {pair for a in first_side for b in second_side if a is not b for pair in [(a, b), (b, a)]}

    def set_delay(self, first_side, second_side, seconds):
        self.delays.update({pair: seconds for a in first_side for b in second_side for pair in [(a, b), (b, a)]})

    def heal_partitions(self):
        self.blocked = set()
