# Journal

The journal records why the product is as it is. Its figures are from the time of each entry, which gives their method.
The [manual](../README.md#documentation) describes the present product.

- [Design decisions](design/README.md): one entry for each, with its options, measurements and wrong guesses. **Superseded** marks a model that has been replaced.
- [Bugs](bugs/README.md): one entry for each. Independent testers, which are models, found the N bugs unless an entry says otherwise, and the K bugs come from
  the design entries. A lead was a suspicion, and a W entry examines an exception in the guarantees. The open ones are the [known issues](../docs/known-issues.md).

To add an entry, create `design/AREA/NAME.md` or `bugs/AREA/NAME.md`. Start it with a title and, for a decision, one quoted line (`> `) with the decision and its result.
Then generate the indexes:

```sh
go test ./test/reference -run Journal -update
```
