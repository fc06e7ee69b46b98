# The switch: the product on seven seats

## The known bugs
