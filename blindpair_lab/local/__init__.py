"""A whole federation on this machine: its processes, its wiring, and what is noted of each node.

starting it     network.py, to a `plan`, in a `layout` of folders; control.py from outside
its processes   fork_server.py forks each `program`; helper.py, processes.py, disks.py
between them    wire.py forwards, as wiring.py tells it; ports.py, uplink.py, capture.py
with routers    homes.py wires it into an `internet` instead
watching them   taps.py, notes.py, scrape.py
"""
