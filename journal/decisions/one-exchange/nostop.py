from blindpair.net import slots
slots.time.sleep = lambda s: None
