# Lead: overlapping encoders swap AES keys

An independent tester, which is a model, read this from the code. It is real: keys and initialization sections share `findResource`. In
`TestOverlappingEncodersKeepTheirOwnSectionsAndKeys`, both encoders upload a key under one name, and without the fix of [N14](n14-overlapping-encoders.md) the first one's segments
get the second one's files. It was reproduced on virtual time only, and that fix covers encoders with the same playlist names.
With other or partly equal names, the first encoder still got the second one's key. The fix of N120 covers that, and its tests check the keys.
