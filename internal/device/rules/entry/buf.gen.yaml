version: v2
plugins:
  - local: [go, tool, -modfile=../tools/generate/go.mod, protoc-gen-go]
    out: device/rules/entry
    opt: paths=source_relative
  - local: [go, tool, -modfile=../tools/generate/go.mod, protoc-gen-go-vtproto]
    out: device/rules/entry
    opt: [paths=source_relative, features=marshal+unmarshal+size+clone+equal]
