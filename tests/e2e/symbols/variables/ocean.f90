! Waits with variables of a module, of a COMMON block and of a procedure with an automatic array.
module ocean
  implicit none
  type :: clock
    integer :: day = 12
  end type
  type(clock) :: model_clock
  integer :: time_step = 0
  character(len=12) :: title = 'gulf'
  interface
    subroutine c_pause() bind(c, name='pause')
    end subroutine
  end interface
contains
  subroutine advance(cell_count, dt)
    integer :: cell_count, restart_count
    real(8) :: dt, work(cell_count)
    logical :: is_stable
    common /history/ restart_count
    restart_count = 3
    is_stable = .true.
    work = dt
    time_step = 7
    call c_pause()
    print *, work, is_stable
  end subroutine
end module

program solver
  use ocean
  call advance(1000, 0.25d0)
end program
