module model
  type particle
    real :: mass
    character(:), allocatable :: label
    integer, allocatable :: cell
  end type
  type(particle), allocatable, target :: particles(:)
  class(particle), allocatable :: probe
  character(:), allocatable :: title
  character(4), allocatable :: names(:)
  real(8), allocatable :: u(:, :), unused(:)
  real, pointer :: masses(:)
  complex(8) :: shift = (1d0, -0.5d0)
  interface
    subroutine pause() bind(c)
    end subroutine
  end interface
contains
  subroutine advance(row, n, block, tail, mode)
    integer :: n
    real(8) :: row(:), block(0:n, 2), tail(*)
    character(*) :: mode
    call pause()
    print *, block
  end subroutine
end module

program solver
  use model
  allocate(particles(2), probe, u(-1:198, 300))
  particles%mass = [1.5, 2.5]
  particles(1)%label = 'ion'
  particles(2)%cell = 4
  probe%mass = 3.5
  masses => particles%mass
  title = 'gulf stream'
  names = ['east', 'up  ']
  u = 0
  u(0, 2) = 5
  u(17, 250) = sqrt(u(1, 1) - 1)
  call advance(u(0, 1:3), 1, u, u(:, 2), 'fast')
end program
