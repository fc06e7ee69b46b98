async def deal(compute, is_urgent=False):
    import asyncio
    await asyncio.sleep(0)
    return compute()
board._threads.deal = deal
