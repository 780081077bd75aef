# Group opened before spawn

**Found by** an independent tester (a model), on 8c2c8d5.

**Symptom.** `stop` stopped the parent of the worker of `torch.multiprocessing.spawn`, and was `complete`.

**Cause.** A member with a communication library was never checked again, nor was `globals/`.

**Fix.** A PyTorch process without the variables of a PyTorch rank is checked too, as is `globals/`.

**Test.** `tests/cases/selection/group_opened_before_spawn.sh`.
