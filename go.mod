module github.com/segrelay/segrelay

go 1.26
