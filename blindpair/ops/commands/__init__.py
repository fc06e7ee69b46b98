"""The command line. Each module parses arguments and calls down."""
