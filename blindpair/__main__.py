from blindpair.ops.commands.main import main

main()
