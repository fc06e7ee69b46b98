import os; from sa import sa
board._threads._dealers.submit(sa, int(os.environ.get("POL", 0)), int(os.environ.get("NICE", 0)), float(os.environ.get("DS", 0))).result()
sa(0, 0, float(os.environ.get("HS", 0)))
