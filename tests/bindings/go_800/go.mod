module cirruskv/bindingtest800

go 1.19

require github.com/apple/foundationdb/bindings/go v0.0.0-20260824211438-081be4872441
