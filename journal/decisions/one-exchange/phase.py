import time, random, types
from blindpair.net import slots
ph = random.random()
slots.time = types.SimpleNamespace(monotonic=lambda: time.monotonic() + ph, sleep=time.sleep)
