"""Links between machines, HTTP, being on the roster, and what a node writes down."""
