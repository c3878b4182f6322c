find_path(ETCD_SOURCE etcd/etcdserver/etcdserverpb/rpc.proto PATHS /usr/share/gocode/src/go.etcd.io REQUIRED)

# etcd's own definitions, less the services and the options that only its Go build understands.
set(generated ${CMAKE_CURRENT_BINARY_DIR}/generated)
foreach(name etcd/auth/authpb/auth etcd/mvcc/mvccpb/kv etcd/etcdserver/etcdserverpb/rpc)
  file(READ ${ETCD_SOURCE}/${name}.proto text)
  string(REGEX REPLACE "\nservice .*\n}\n\nmessage ResponseHeader" "\nmessage ResponseHeader" text "${text}")
  string(REGEX REPLACE "\n(import \"(gogoproto|google)|option \\(gogoproto)[^\n]*" "" text "${text}")
  file(GENERATE OUTPUT ${generated}/${name}.proto CONTENT "${text}\noption optimize_for = LITE_RUNTIME;\n")
  list(APPEND protos ${generated}/${name}.proto)
  list(APPEND sources ${generated}/${name}.pb.cc ${generated}/${name}.pb.h)
endforeach()
add_custom_command(OUTPUT ${sources} DEPENDS ${protos}
  COMMAND protobuf::protoc -I${generated} --cpp_out=${generated} ${protos})

keel_library(keel_etcd_messages SOURCES ${sources} DEPS protobuf::libprotobuf-lite)
target_include_directories(keel_etcd_messages SYSTEM PUBLIC ${generated})
target_compile_options(keel_etcd_messages PRIVATE -O1)

keel_library(keel_etcd
  SOURCES etcd_client.cc etcd_lease_store.cc etcd_questions.cc grpc_channel.cc lookout.cc
  DEPS keel_net keel_etcd_messages nghttp2)

keel_library(keel_etcd_testing SOURCES test_etcd.cc DEPS keel_etcd keel_net_testing)

keel_test(etcd_test SOURCES etcd_lease_store_test.cc DEPS keel_etcd_testing)
