"""Three PostgreSQL nodes with strict synchronous replication, under Patroni and etcd."""
