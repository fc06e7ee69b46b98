"""A trial on many machines. Each plays its own part of one script, and none commands another.

beforehand        script.py
on each machine   player.py, with machine.py, meter.py and stand_ins.py
afterwards        verdict.py reads the `testimony`; references.py, steady.py, phases.py
                  times.py says where the time went, by each request's `journeys`
"""
