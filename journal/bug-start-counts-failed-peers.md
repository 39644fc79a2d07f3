# A start report counts peers that have failed since

Found by an independent, model-run test. `canTakeOver` counts every answer since the node's start. Two new members report their start and fail while a third still copies the log.
Its report then makes the list irrevocable without a quorum, and the working set stops. Two failed old members are missed too. Counting only the answers of the last k blocks prevents both.
