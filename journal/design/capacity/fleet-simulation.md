# A simulation of the whole fleet

> The real policy runs on virtual time, with measured costs. At `697b319f` it reproduces the evacuation of a slow edge.
