! Rank 0 waits for a message, and the others for its broadcast.
program pending
  use BINDING
  implicit none
  integer :: rank, root, error_code, values(4)
  call MPI_Init(error_code)
  call MPI_Comm_rank(MPI_COMM_WORLD, rank, error_code)
  if (rank == 0) call MPI_Recv(values, 4, MPI_INTEGER, 2, 31, MPI_COMM_WORLD, MPI_STATUS_IGNORE, error_code)
  root = rank/100
  call MPI_Bcast(values, 4, MPI_INTEGER, root, MPI_COMM_WORLD, error_code)
  call MPI_Finalize(error_code)
end program
