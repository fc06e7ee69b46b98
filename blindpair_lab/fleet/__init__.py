"""A trial on many machines. Each plays its own part of one script, and none commands another.

beforehand        script.py
on each machine   player.py, with machine.py, meter.py, stand_ins.py and idlers.py
afterwards        verdict.py reads the `testimony`; references.py, steady.py, phases.py
                  times.py says where the time went, by each request's `journeys`
"""
