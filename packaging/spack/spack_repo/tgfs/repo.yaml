repo:
  namespace: tgfs
  api: v2.0
